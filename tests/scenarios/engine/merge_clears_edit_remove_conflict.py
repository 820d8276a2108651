"""A fork removes a file that main edits. If both also made one equal change in it, the merge
clears its own conflict.

With --control, the fork does not make the equal change.
"""

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    with cluster.open_replica("project/thread") as replica:
        replica.call_method("create_file", path="a.py", text="import os\n\n\nstart()\n")
        replica.call_method("create_branch", branch="fork", switch=False)
        for branch in ["main"] if IS_CONTROL else ["main", "fork"]:
            replica.call_method(
                "edit_file", branch=branch, path="a.py", splices=[[0, 0, "# License: MIT\n"]]
            )
        replica.call_method("edit_file", path="a.py", splices=[[35, 0, "stop()\n"]])
        replica.call_method("remove_file", branch="fork", path="a.py")
        merge_kinds = [
            conflict["kind"]
            for conflict in replica.call_method("merge_branch", branch="fork")["conflicts"]
        ]
        replica.call_method("sync")
    with cluster.open_replica("project/thread") as replica:
        replica.call_method("sync")
        assert replica.call_method("list_files")["paths"] == ["a.py"]
        listed_kinds = [
            conflict["kind"] for conflict in replica.call_method("list_conflicts")["conflicts"]
        ]
    print(f"merge_branch returned {merge_kinds}")
    return (
        "edit_remove" in listed_kinds,
        "list_conflicts to have ['edit_remove']",
        f"{listed_kinds}",
    )


run_check(check_behavior)
