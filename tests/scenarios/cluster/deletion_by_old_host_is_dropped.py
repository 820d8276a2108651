"""A deletion that a host of release 0.4 has acknowledged must survive a forced recovery.

During a rolling upgrade, only the host runs 0.4, and node 3 is down. A thread is created and
deleted, and both other nodes crash. The cluster is recovered from node 3 and an empty disk. The
upgraded follower then returns. With --control the host is upgraded too.
"""

# /// cases
# default = { duration_s = 20, failure = 'got ..Deploy with the key' }
# ///

import shutil
import time

from support.case import IS_CONTROL, require_trigger, run_comparison, wait_until
from support.local_cluster import Cluster
from support.releases import select_release, stop_nodes
from support.replicas import RpcError

PROMPT, THREAD = "Deploy with the key Qm7xT2pLw9Rk4ZsB", "web/task"


def compute_results():
    select_release("0.4")
    cluster = Cluster(shard_count=1)
    cluster.write_messages("web/other", ["first"])
    select_release("current")
    for node_id in (3, 2, 1) if IS_CONTROL else (3, 2):
        stop_nodes(cluster, node_id)
        cluster.start_nodes(node_id)
        cluster.require_health()
    assert wait_until(lambda: cluster.get_status().get("balanced")), "the leaders are not balanced"
    cluster.kill_nodes(3)
    cluster.write_messages(THREAD, [PROMPT])
    host = cluster.get_status("--thread", THREAD)["host"]
    require_trigger(host == cluster.addresses[1], "node 1 is not the host")
    cluster.run_command("threads", "delete", THREAD, "--yes")
    cluster.kill_nodes(2, 1)
    shutil.rmtree(cluster.directory / "node-1/data")
    cluster.start_nodes(1, 3)
    time.sleep(4)  # Node 2 counts as silent.
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")

    cluster.start_nodes(2)
    cluster.require_health()
    assert "saved a shard" in (cluster.directory / "2.log").read_text(), "nothing was displaced"
    texts = cluster.read_messages(THREAD)
    is_deleted = isinstance(texts, RpcError) and "deleted" in str(texts)
    return "deleted", "deleted" if is_deleted else texts


run_comparison(compute_results)
