"""A thread has 4.9 million line edits, 700 in each of 7,000 files. Each must get a snapshot,
or every process that opens the version 2 million deltas back replays its whole history.

With --control, the thread has as many files and edits, but all edits are in 70 files.
"""

# /// cases
# default = { duration_s = 58 }
# ///

import random
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import send_pipelined
from support.local_cluster import Cluster

FILE_COUNT, BATCH_FILE_COUNT, EDIT_COUNT, LINE_COUNT, LINE_LENGTH = 7000, 100, 700, 10, 81
DISTANCE_DELTA_COUNT = 2_000_000


def check_behavior():
    cluster, generator, versions = Cluster(node_count=1, shard_count=1), random.Random(0), []
    lines = [generator.randbytes(LINE_LENGTH // 2).hex() + "\n" for _ in range(5000)]
    with cluster.open_replica("project/thread") as replica:
        for first_index in range(0, FILE_COUNT, BATCH_FILE_COUNT):
            requests = []
            for index in range(first_index, first_index + BATCH_FILE_COUNT):
                count = EDIT_COUNT * (
                    BATCH_FILE_COUNT * (index == first_index) if IS_CONTROL else 1
                )
                offsets = generator.choices(
                    range(0, LINE_COUNT * LINE_LENGTH, LINE_LENGTH), k=count
                )
                splices = [
                    [offset, LINE_LENGTH, line]
                    for offset, line in zip(
                        offsets, generator.choices(lines, k=count), strict=False
                    )
                ]
                requests.append(
                    ("create_file", {"path": f"file-{index}", "text": "".join(lines[:LINE_COUNT])})
                )
                requests.append(("edit_file", {"path": f"file-{index}", "splices": splices}))
            versions.append(send_pipelined(replica, requests)[-1]["result"]["version"])
        replica.call_method("sync")
    with cluster.open_replica("project/thread", "reader") as replica:
        replica.call_method("sync", wait_for_snapshots=True)
    snapshot_count = len(list((ROOT / "reader/snapshots").iterdir()))
    version, durations_ms = (
        versions[-1 - DISTANCE_DELTA_COUNT // (BATCH_FILE_COUNT * EDIT_COUNT)],
        [],
    )
    for _ in range(5):
        with cluster.open_replica("project/thread", "reader") as replica:
            replica.call_method("get_status")
            start_time = time.monotonic()
            replica.call_method("read_files", version=version)
            durations_ms.append(round(1000 * (time.monotonic() - start_time)))
    expected_count = FILE_COUNT // BATCH_FILE_COUNT if IS_CONTROL else FILE_COUNT
    return (
        snapshot_count >= expected_count,
        f"at least {expected_count} snapshots after the sync",
        f"{snapshot_count}, and reads of {durations_ms} ms in five new processes",
    )


run_check(check_behavior)
