"""A paused index worker must not stop an idle node from erasing a later copy of a redacted
secret.

The worker of the thread's host gets SIGSTOP, and somebody runs `cdg threads`. --control sends no
signal.
"""

import contextlib
import os
import signal
import subprocess
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster

SECRET, THREAD = "made-up-secret-4f9a1c77", "web/later"


def find_index_worker(node):
    lines = subprocess.run(
        ["ps", "-o", "pid=,args=", "--ppid", str(node.pid)], capture_output=True, text=True
    ).stdout.splitlines()
    return next(int(line.split()[0]) for line in lines if "serve-index" in line)


def measure():
    cluster = Cluster()
    cluster.write_messages("web/first", [SECRET], "store")
    cluster.write_messages(THREAD, ["hello"])
    cluster.run_command("redact", "--store", ROOT / "store", "--text", SECRET)
    assert wait_until(lambda: cluster.get_status()["balanced"]), "the leaders are not balanced"
    time.sleep(6)
    host = cluster.get_status("--thread", THREAD)["host"]
    worker_pid = find_index_worker(
        next(
            cluster.nodes[node_id]
            for node_id, address in cluster.addresses.items()
            if address == host
        )
    )
    try:
        if not IS_CONTROL:
            os.kill(worker_pid, signal.SIGSTOP)
        result = cluster.run_command("threads", check=False)
        print(f"cdg threads: exit {result.returncode} {result.stderr.strip()}")
        cluster.write_messages(THREAD, [SECRET])
        is_erased = wait_until(
            lambda: (
                time.sleep(1)
                or cluster.read_messages(THREAD, "reader")
                in (["hello", "*" * len(SECRET)], ["*" * len(SECRET), "hello"])
            ),
            60,
        )
        print("healthy:", cluster.is_healthy())
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(worker_pid, signal.SIGCONT)
    return (
        "the copy is erased",
        "the copy is erased" if is_erased else "the copy is served after 60 s",
    )


run_comparison(measure)
