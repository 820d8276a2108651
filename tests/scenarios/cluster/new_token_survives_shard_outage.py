"""A token works although shard 0 fails right after its creation. --control waits 2 s in between."""

# /// cases
# default = { duration_s = 12 }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster, select_thread_apart_from_shard_0


def compute_results():
    cluster = Cluster(node_count=5, shard_count=10)
    thread, other_ids = select_thread_apart_from_shard_0(cluster)
    cluster.write_messages(thread, ["first"])
    token = cluster.create_token("user", "project=write")
    time.sleep(2 * IS_CONTROL)
    cluster.kill_nodes(*other_ids[:2])
    time.sleep(6)  # A node trusts its last check of a token for less than 5 s.
    return ["first"], cluster.read_messages(thread, variables=token)


run_comparison(compute_results)
