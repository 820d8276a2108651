"""Replicas with equal deltas list equal conflicts during an upgrade, or the old one cannot sync.

Two replicas each delete another of two equal lines, and sync. The second runs release 0.3.1. With
--control, it runs the current release.
"""

# /// cases
# default = { duration_s = 3, needs = ["0.3.1"], failure = 'got \[\]$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD
from support.local_cluster import Cluster
from support.releases import select_release
from support.replicas import RpcError

LINE = "import re\n"
TEXT = f"{LINE}import os\nimport sys\n{LINE}main()\n"


def compute_results():
    cluster = Cluster(node_count=1, shard_count=1)
    first = cluster.open_replica(THREAD)
    select_release("current" if IS_CONTROL else "0.3.1")
    second = cluster.open_replica(THREAD)
    first.call_method("create_file", path="a.py", text=TEXT)
    for replica in (first, second):
        replica.call_method("sync")
    for replica, offset in ((first, 0), (second, TEXT.rindex(LINE))):
        replica.call_method("edit_file", path="a.py", splices=[[offset, len(LINE), ""]])
    if any(isinstance(replica.try_method("sync"), RpcError) for replica in (first, second, first)):
        return None, None
    assert LINE not in second.call_method("read_file", path="a.py")["text"]
    return [
        [conflict["kind"] for conflict in replica.call_method("list_conflicts")["conflicts"]]
        for replica in (first, second)
    ]


run_comparison(compute_results)
