"""Adding three nodes to a cluster whose three disks are full must restore the uploads of all
threads.

The old disks stay full, and each node is added after the previous one has its replicas. --control
also drains the old nodes.
"""

# /// cases
# default = { duration_s = 40 }
# ///

from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.network_cluster import Node
from support.node_faults import get_conditions, reduce_free_space, start_cluster, upload_message

THREADS = [f"web/thread-{index}" for index in range(24)]


def add_node(cluster):
    node_id = len(cluster.nodes) + 1
    node = Node(node_id, cluster.directory / f"node-{node_id}")
    arguments = ("cluster", "add-node", node.address, "--cluster-dir", cluster.directory)
    cluster.run_command(*arguments)
    node.start_process()
    cluster.nodes.append(node)

    def has_replicas():
        shards = cluster.get_status().get("shards", [])
        return sum(node.address in shard["replicas"] for shard in shards) >= 2

    assert wait_until(has_replicas, 120, 0.5), f"node {node_id} has no replicas"


def check_behavior():
    cluster = start_cluster(ROOT, disk_sizes_mib=(100, 100, 100))
    old_nodes = list(cluster.nodes)
    for node in old_nodes:
        reduce_free_space(node, 14)
    assert wait_until(
        lambda: all("low_disk_space" in get_conditions(cluster, node) for node in old_nodes), 60
    )
    for _ in old_nodes:
        add_node(cluster)
    for node in old_nodes if IS_CONTROL else ():
        cluster.run_command("cluster", "remove-node", node.node_id, "--drain")
    refused_threads = set(THREADS)

    def upload_thread(thread):
        if not upload_message(ROOT, cluster.variables, thread, "text", timeout_ms=4000):
            refused_threads.discard(thread)

    def upload_threads():
        with ThreadPoolExecutor(len(THREADS)) as pool:
            list(pool.map(upload_thread, list(refused_threads)))
        return not refused_threads

    wait_until(upload_threads, 30)
    return not refused_threads, "no refused thread", f"{len(refused_threads)} refused threads"


run_check(check_behavior)
