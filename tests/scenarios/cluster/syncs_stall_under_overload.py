"""Overload only delays a sync: a node at `max_connections` also serves the client that waits.

One client repeats one-shot syncs, and keeps the only connection between them. With --control, the
limit is high enough for both clients.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from concurrent.futures import ThreadPoolExecutor, wait

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster


def save_and_sync(replica):
    replica.call_method("append_message", role="user", text="text")
    replica.call_method("sync")


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    token = cluster.create_token("user", "project=write")
    cluster.kill_nodes()
    with (cluster.directory / "node-1/cdg.toml").open("a") as configuration:
        configuration.write(f"\n[limits]\nmax_connections = {16 if IS_CONTROL else 1}\n")
    cluster.start_nodes(1)
    cluster.require_health()
    with (
        cluster.open_replica("project/busy", variables=token) as busy_replica,
        cluster.open_replica("project/waiting", variables=token) as waiting_replica,
        ThreadPoolExecutor(1) as pool,
    ):
        save_and_sync(busy_replica)
        waiting_sync, sync_count = pool.submit(save_and_sync, waiting_replica), 0
        while not wait([waiting_sync], timeout=0.05).done:
            save_and_sync(busy_replica)
            sync_count += 1
    error = waiting_sync.exception()
    return error is None, "no error", f"{error}, beside {sync_count} syncs of the other client"


run_check(check_behavior)
