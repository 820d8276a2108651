"""Four nodes of 0.3.1 get witnesses only once their upgrade is finished.

Until then, `add-node --witness` is refused, and the nodes can return to 0.3.1.
"""

# /// cases
# default = { duration_s = 15, needs = ["0.3.1"] }
# ///

from support.case import run_comparison, wait_until
from support.local_cluster import Cluster, allocate_address
from support.releases import select_release, upgrade_cluster

THREAD = "web/thread"


def count_witnesses(cluster):
    return {len(shard["witnesses"]) for shard in cluster.get_status()["shards"]}


def compute_results():
    select_release("0.3.1")
    cluster = Cluster(node_count=4)
    upgrade_cluster(cluster)
    cluster.write_messages(THREAD, ["first"])
    count_before = count_witnesses(cluster)
    arguments = ("add-node", "--witness", allocate_address(), "--cluster-dir", cluster.directory)
    is_refused = (
        "upgrade --finish" in cluster.run_command("cluster", *arguments, check=False).stderr
    )
    upgrade_cluster(cluster, "0.3.1")
    upgrade_cluster(cluster)

    cluster.run_command("cluster", "upgrade", "--finish")
    wait_until(lambda: count_witnesses(cluster) == {1}, 30)
    cluster.require_health()
    count_after = count_witnesses(cluster)
    cluster.kill_nodes()
    for node_id in (1, 2, 3):
        cluster.remove_restart_marker(node_id)
    cluster.start_nodes(1, 2, 3)
    actual = count_before, is_refused, count_after, cluster.read_messages(THREAD)
    return ({0}, True, {1}, ["first"]), actual


run_comparison(compute_results)
