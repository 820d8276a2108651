"""Overload only delays a sync: a node at `max_connections` serves its clients in turn.

Sixteen clients of a node with three connections repeat one-shot syncs, and would keep their
connections between them. Every client continues until all have finished a few. With --control, the
limit is high enough for all clients.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster

CLIENT_COUNT, SLOT_COUNT = 16, 3
MIN_SYNC_COUNT = 5


def repeat_syncs(replica, index, sync_counts, has_failed):
    try:
        while min(sync_counts) < MIN_SYNC_COUNT and not has_failed.is_set():
            replica.call_method("append_message", role="user", text="text")
            replica.call_method("sync")
            sync_counts[index] += 1
    except Exception:
        has_failed.set()
        raise


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    token = cluster.create_token("user", "project=write")
    cluster.kill_nodes()
    with (cluster.directory / "node-1/cdg.toml").open("a") as configuration:
        configuration.write(f"\n[limits]\nmax_connections = {64 if IS_CONTROL else SLOT_COUNT}\n")
    cluster.start_nodes(1)
    cluster.require_health()
    sync_counts, has_failed = [0] * CLIENT_COUNT, Event()
    with ExitStack() as stack:
        replicas = [
            stack.enter_context(cluster.open_replica(f"project/thread-{index}", variables=token))
            for index in range(CLIENT_COUNT)
        ]
        pool = stack.enter_context(ThreadPoolExecutor(CLIENT_COUNT))
        loops = [
            pool.submit(repeat_syncs, replica, index, sync_counts, has_failed)
            for index, replica in enumerate(replicas)
        ]
        errors = [str(error) for loop in loops if (error := loop.exception())]
    print(f"sync counts: {sync_counts}")
    return not errors, "no error", f"{errors}, beside the sync counts {sync_counts}"


run_check(check_behavior)
