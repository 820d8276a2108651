"""Reading an old version must not replay the history, also if that is spread over many small files.

A reader syncs and waits for its snapshots. Those must save a quarter of the instructions of a
full replay, which is the same read in a copy that has only the index snapshot. The result does not
depend on the speed or load of the machine. With --control, a twentieth of the files have all edits.
"""

# /// cases
# default = { duration_s = 25, needs = ["valgrind"] }
# ///

import shutil

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import count_read_instructions, write_line_edits
from support.local_cluster import Cluster

THREAD, MAX_RATIO = "project/thread", 0.75
FILE_COUNT, EDIT_COUNT = (600, 1_000) if IS_CONTROL else (12_000, 50)


def check_behavior():
    cluster, stores = Cluster(node_count=1, shard_count=1), (ROOT / "reader", ROOT / "copy")
    with cluster.open_replica(THREAD) as replica:
        version = write_line_edits(replica, FILE_COUNT, EDIT_COUNT)
        replica.call_method("sync")
    with cluster.open_replica(THREAD, "reader") as replica:
        replica.call_method("sync", wait_for_snapshots=True)
    shutil.copytree(*stores)
    for path in (stores[1] / "snapshots").iterdir():
        if path.name != "index":
            path.unlink()
    count, replay_count = (count_read_instructions(store, THREAD, version) for store in stores)
    return (
        count <= MAX_RATIO * replay_count,
        f"at most {MAX_RATIO} of the instructions of a full replay",
        f"{count} of {replay_count} instructions",
    )


run_check(check_behavior)
