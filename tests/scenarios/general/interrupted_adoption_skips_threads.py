"""After an interrupted `cdg sync --adopt-cluster`, `cdg sync` and `cdg status` do not report
that all threads are uploaded.

--control lets the adoption finish.
"""

import os
import signal
import subprocess
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_repository, start_cluster
from support.local_cluster import start_process

THREAD_COUNT = 8


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    for index in range(THREAD_COUNT):
        checkout.write_file("data.bin", b"\0" + os.urandom(3_000_000))
        checkout.run_shell(
            f"git add -A; git commit -qm data; cdg init --thread shop/task-{index}; cdg sync"
        )
    cluster = start_cluster("other")

    def count_threads():
        return cluster.run_command("threads").stdout.count("shop/task-")

    process = start_process(
        ["sync", "--adopt-cluster"], cwd=checkout.root, stdout=subprocess.DEVNULL
    )
    while not IS_CONTROL and process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        if count_threads() >= 2:
            process.kill()
        process.send_signal(signal.SIGCONT)
        time.sleep(0.02)
    process.wait(60)
    checkout.run_shell("cdg sync; cdg sync", check=False)
    is_reported_as_uploaded = "all acknowledged" in checkout.run_shell("cdg status").stdout
    expected = 'all threads uploaded, or no "all acknowledged"'
    is_wrong = is_reported_as_uploaded and count_threads() < THREAD_COUNT
    return (
        expected,
        f'"all acknowledged" with {count_threads()} of {THREAD_COUNT} threads on the cluster'
        if is_wrong
        else expected,
    )


run_comparison(compute_results)
