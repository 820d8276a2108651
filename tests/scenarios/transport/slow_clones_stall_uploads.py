"""Clients that download slowly, or are paused, must not stall the blob upload of another client.

are then stopped with SIGSTOP. A client of another project, on a fast link, uploads a 5 MB file
through node 1. --control: there are 2 clones.
"""

import random
import signal
import subprocess
import sys
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Checkout, Cluster, Host
from support.network_paths import limit_download, start_thread

CLONE_COUNT, TIMEOUT_S = 2 if IS_CONTROL else 14, 30 if "paused" in sys.argv else 10


def check_behavior(directory):
    cluster, office = Cluster(directory), Host(10)
    author = start_thread(directory / "author", cluster, "shop/assets", {"a.txt": "text\n"})
    for index in range(2):
        # Each piece of 64 KiB compresses to 16 KiB.
        (author.directory / f"{index}.bin").write_bytes(
            b"".join(random.randbytes(16 << 10) * 4 for _ in range(1000))
        )
    author.run_command("sync")
    uploader = start_thread(directory / "uploader", cluster, "blog/task", {"a.txt": "text\n"})
    uploader.environment |= {
        "CDG_SERVER": cluster.nodes[0].address,
        "CDG_TOKEN": cluster.create_token("bob", "blog=write"),
    }
    uploader.run_command("sync")
    reader = Checkout(
        directory,
        {
            "CDG_SERVER": cluster.nodes[0].address,
            "CDG_TOKEN": cluster.create_token("alice", "shop=read"),
        },
        office,
    )
    limit_download(office, "4mbit")
    clones = [
        subprocess.Popen(
            [*reader.prefix, "clone", "shop/assets", f"clone-{index}"],
            cwd=directory,
            env=reader.environment,
        )
        for index in range(CLONE_COUNT)
    ]
    time.sleep(12)
    if "paused" in sys.argv:
        for clone in clones:
            clone.send_signal(signal.SIGSTOP)
    (uploader.directory / "image.bin").write_bytes(random.randbytes(5_000_000))
    start_time = time.monotonic()
    result = uploader.run_command("sync", "--timeout", TIMEOUT_S, check=False)
    return (
        result.returncode == 0,
        "the 5 MB upload to take under a second",
        f"exit status {result.returncode} after {time.monotonic() - start_time:.1f} s "
        f"{result.stderr.strip()}",
    )


run_check(check_behavior, ROOT)
