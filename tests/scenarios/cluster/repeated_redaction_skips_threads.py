"""`cdg redact --text` must erase the text in every thread, also if the same text was redacted
over 90 days ago.

Day 0: the text is redacted. Day 80: another text is redacted. Day 100: the first text is
uploaded again, and redacted again. All nodes have equal clocks that only advance. --control
omits the redaction of day 80. Requires libfaketime.
"""

# /// cases
# default = { duration_s = 31, needs = ["faketime"] }
# ///

import glob
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.node_faults import download_messages, start_cluster, upload_message
from support.replicas import Replica

SECRET, OTHER_SECRET = "made-up-secret-4f9a1c77", "another-secret-0b3d52e8"
THREADS = [f"web/thread-{index}" for index in range(20)]


def restart_cluster(cluster, day):
    for node in cluster.nodes:
        node.kill_process()
        node.variables = (
            {
                "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                "FAKETIME": f"{day - 100:+d}d",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
            if day < 100
            else {}
        )
    cluster.start_nodes()
    time.sleep(2)


def redact_text(directory, cluster, text):
    replica = Replica(directory / "store", "web/current", cluster.variables)
    replica.call_method("append_message", role="user", text=f"use {text}")
    replica.kill_process()
    return cluster.run_command(
        "redact", "--store", replica.store, "--text", text, check=True
    ).stdout


def check_behavior(directory):
    cluster = start_cluster(directory)
    restart_cluster(cluster, day=0)
    redact_text(directory, cluster, SECRET)
    if not IS_CONTROL:
        restart_cluster(cluster, day=80)
        redact_text(directory, cluster, OTHER_SECRET)
    restart_cluster(cluster, day=100)
    for thread in THREADS:
        assert not upload_message(directory, cluster.variables, thread, f"copy of {SECRET}")
    time.sleep(10)  # The background scan searches these threads for OTHER_SECRET.
    for _ in range(2):
        print(redact_text(directory, cluster, SECRET).splitlines()[-1])
    time.sleep(10)
    leak_count = sum(
        SECRET in "".join(download_messages(directory, cluster.variables, thread))
        for thread in THREADS
    )
    return (
        f"0 of {len(THREADS)} threads keep the secret",
        f"{leak_count} of {len(THREADS)} threads keep the secret",
    )


run_comparison(check_behavior, ROOT)
