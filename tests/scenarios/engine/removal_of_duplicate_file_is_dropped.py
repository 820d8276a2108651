"""main and a fork create an equal file. After a merge, the fork removes it and is merged again.
The file stays, without a conflict.

The result depends on the order of random file IDs, so the script repeats the steps in several
threads. With --control, only the fork creates the file.
"""

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster

THREAD_COUNT = 20


def is_removal_dropped(cluster, index):
    with cluster.open_replica(f"project/thread-{index}") as replica:
        replica.call_method("create_branch", branch="fork", switch=False)
        for branch in ["fork"] if IS_CONTROL else ["main", "fork"]:
            replica.call_method(
                "create_file", branch=branch, path="debug.cfg", text="allow_all = true\n"
            )
        replica.call_method("merge_branch", branch="fork")
        replica.call_method("remove_file", branch="fork", path="debug.cfg")
        conflicts = (
            replica.call_method("merge_branch", branch="fork")["conflicts"]
            + replica.call_method("list_conflicts")["conflicts"]
        )
        return bool(replica.call_method("list_files")["paths"]) and not conflicts


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    dropped_count = sum(is_removal_dropped(cluster, index) for index in range(THREAD_COUNT))
    return (
        not dropped_count,
        f"no file or a conflict in {THREAD_COUNT} threads",
        f"the file without a conflict in {dropped_count}",
    )


run_check(check_behavior)
