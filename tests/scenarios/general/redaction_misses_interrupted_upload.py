"""After `cdg redact --text` exits with 0, no file of the node holds the text.

Bob's upload of the text is interrupted. Alice, whose thread has it too, then redacts it.
A small file is stored, but not the delta of its import. --control lets the upload finish.
"""

import os
import subprocess

from support.case import (
    IS_CONTROL,
    ROOT,
    list_files_containing,
    require_trigger,
    run_comparison,
    wait_until,
)
from support.directories import SECRET, THREAD, create_repository, start_cluster
from support.local_cluster import start_process


def compute_results():
    cluster = start_cluster()
    alice = create_repository("alice")
    alice.run_shell(f"cdg init --thread shop/first; echo {SECRET} > key.txt; cdg status")
    files = {"a-key.bin": b"\0" + os.urandom(2000) + SECRET.encode() + os.urandom(2000)}
    bob = create_repository(
        "bob",
        files | {f"image-{index}.bin": b"\0" + os.urandom(100_000) for index in range(30)},
    )
    bob.run_shell(f"cdg init --thread {THREAD}")
    bob.run_shell(
        "ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 8mbit burst 32k latency 100ms"
    )
    process = start_process(["sync"], cwd=bob.root, stdout=subprocess.DEVNULL)
    require_trigger(
        wait_until(lambda: list_files_containing(cluster.directory, SECRET)),
        "the text did not reach the node",
    )
    if not IS_CONTROL:
        process.kill()
    require_trigger(
        (process.wait(60) == 0) == IS_CONTROL, f"the upload exited with status {process.returncode}"
    )
    bob.run_shell("tc qdisc del dev lo root")
    if alice.run_shell(f"cdg redact --text {SECRET}", check=IS_CONTROL).returncode:
        return [], []
    wait_until(lambda: not list_files_containing(cluster.directory, SECRET), 20)
    cluster.run_command("backup", ROOT / "backup")
    return [], [
        name for name in ("cluster", "backup") if list_files_containing(ROOT / name, SECRET)
    ]


run_comparison(compute_results)
