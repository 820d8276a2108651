"""A copied or rolled-back store syncs, and its later saves are uploaded.

A store is copied while it holds one unsynced `edit_file` call of 70,000 splices. The original
syncs. The trigger is a redaction of text from the middle of that call; --control omits it.
"""

import os
import subprocess
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.local_cluster import Cluster
from support.stores import get_outcome, open_replica, run_cdg

SECRET, SPLICE_COUNT, COPY_COUNT = "example-credential-7c1f09b2e4d6", 70_000, 6


def check_promise():
    cluster = Cluster(node_count=1)
    with open_replica("original") as replica:
        replica.create_file("a.txt", "")
        replica.edit_file(
            "a.txt",
            [
                (0, 0, SECRET if index == SPLICE_COUNT // 2 else f"{index}\n")
                for index in range(SPLICE_COUNT)
            ],
        )
    for index in range(COPY_COUNT):
        subprocess.run(["cp", "-a", ROOT / "original", ROOT / f"copy-{index}"], check=True)
    with open_replica("original", cluster) as replica:
        replica.sync()
    if not IS_CONTROL:
        run_cdg(
            "redact",
            "--store",
            ROOT / "original",
            "--text",
            SECRET,
            env=os.environ | cluster.variables,
            check=True,
        )
    time.sleep(2)  # The host rewrites its log in the background.
    errors = []
    for index in range(COPY_COUNT):
        for attempt in range(3):
            with open_replica(f"copy-{index}", cluster) as replica:
                replica.append_message("user", f"new work {attempt}")
                outcome = get_outcome(replica.sync, timeout_ms=10_000)
        errors += [outcome] if isinstance(outcome, Exception) else []
    return (
        not errors,
        f"all {COPY_COUNT} copies to sync",
        f"{len(errors)} that still fail at the third attempt: {errors[:1]}",
    )


run_check(check_promise)
