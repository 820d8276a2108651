"""Replicas with the same deltas list equal comments.

A commented file is removed and created again with equal text, on two branches of one replica and
on another replica. The trigger is that the second replica receives the first one's deltas after
its own; --control compares with a new replica instead, which has the first one's order.
"""

# /// cases
# default = { duration_s = 10 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster

THREAD_COUNT = 32
TEXT = "reviewed\n"


def recreate_file(call, branch):
    call("create_file", branch=branch, path="temporary", text=TEXT)
    call("remove_file", branch=branch, path="a")
    call("rename_file", branch=branch, path="temporary", to="a")


def list_comments_of_replicas(cluster, thread):
    with cluster.open_replica(thread) as first, cluster.open_replica(thread) as second:
        call = first.call_method
        call("create_file", path="a", text=TEXT)
        call("create_branch", branch="fork", switch=False)
        call("sync")
        second.call_method("sync")
        call("add_comment", path="a", offset=0, length=8, text="Why?")
        call("rename_file", branch="fork", path="a", to="temporary")
        call("create_file", branch="fork", path="a", text=TEXT)
        call("remove_file", branch="fork", path="temporary")
        recreate_file(call, "main")
        recreate_file(second.call_method, "main")
        call("merge_branch", branch="fork")
        with cluster.open_replica(thread) as new_replica:
            for replica in (first, second, first, new_replica):
                replica.call_method("sync")
            other = new_replica if IS_CONTROL else second
            assert call("get_state_hash") == other.call_method("get_state_hash")
            return [
                [(comment["path"], comment["length"]) for comment in result["comments"]]
                for result in (call("list_comments"), other.call_method("list_comments"))
            ]


def compute_results():
    cluster = Cluster(node_count=1, shard_count=1)
    pairs = (
        list_comments_of_replicas(cluster, f"project/{index}") for index in range(THREAD_COUNT)
    )
    return None, next((pair for pair in pairs if pair[0] != pair[1]), None)


run_comparison(compute_results)
