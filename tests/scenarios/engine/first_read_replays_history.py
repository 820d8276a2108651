"""The first read of an old version must not replay the history, also in a store without snapshots.

Two threads have files of one length, and histories that differ by a factor of 8. A reader syncs
each without waiting for snapshots, and its snapshots are deleted, as after a kill before it has
saved any. Work is counted in instructions, so the result does not depend on the speed or load of
the machine. With --control, the reader waits for its snapshots and keeps them.
"""

# /// cases
# default = { duration_s = 8, needs = ["valgrind"], failure = 'got \d+ and \d+ instructions' }
# ///

import shutil

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import count_read_instructions, write_line_edits
from support.local_cluster import Cluster

EDIT_COUNTS, MAX_RATIO, FILE_COUNT = (5_000, 40_000), 2.5, 10


def measure_read(cluster, edit_count):
    thread, store = f"project/thread-{edit_count}", f"reader-{edit_count}"
    with cluster.open_replica(thread) as replica:
        version = write_line_edits(replica, FILE_COUNT, edit_count)
        replica.call_method("sync")
    with cluster.open_replica(thread, store) as replica:
        replica.call_method("sync", wait_for_snapshots=IS_CONTROL)
    if not IS_CONTROL:
        shutil.rmtree(ROOT / store / "snapshots")
    return count_read_instructions(ROOT / store, thread, version)


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    short_count, long_count = (measure_read(cluster, count) for count in EDIT_COUNTS)
    return (
        long_count <= MAX_RATIO * short_count,
        f"a ratio of at most {MAX_RATIO} with {EDIT_COUNTS} edits of each file",
        f"{short_count} and {long_count} instructions",
    )


run_check(check_behavior)
