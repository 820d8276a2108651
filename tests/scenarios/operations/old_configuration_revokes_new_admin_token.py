"""During a replacement of the administrator token, "the new token works throughout".

Node 4 restarts with the new token, and then fails. Node 3 restarts with its old cdg.toml.
With `partition`, all files have the new token: node 3 has restarted before the rotation while it
was partitioned, and the partition ends while node 4 is down. --control omits the restart of node 3.
"""

# /// cases
# default = { duration_s = 40 }
# partition = { duration_s = 40 }
# ///

import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.network_cluster import NetworkCluster, cut_links, list_pairs

IS_PARTITIONED = "partition" in sys.argv


def restart_node(node):
    node.kill_process()
    node.start_process()


def compute_results():
    cluster = NetworkCluster(ROOT, shard_count=5, node_count=5)
    first, second, third = (cluster.nodes[index] for index in (3, 2, 1))
    cluster.variables["CDG_SERVER"] = third.address
    if IS_PARTITIONED:
        restore_links = cut_links(list_pairs(second, cluster.nodes))
        if not IS_CONTROL:
            restart_node(second)
    old_configs = {node: (node.directory / "cdg.toml").read_text() for node in cluster.nodes}
    result = cluster.run_command(
        "cluster", "rotate-admin-token", "--cluster-dir", cluster.directory, check=False
    )
    is_unconfirmed = f"members at {second.address} have not confirmed" in result.stderr
    assert is_unconfirmed == IS_PARTITIONED == (result.returncode != 0), result.stderr
    token = (cluster.directory / "admin.token").read_text().strip()
    for node, text in old_configs.items():
        if not IS_PARTITIONED and node is not first:
            (node.directory / "cdg.toml").write_text(text)
    restart_node(first)
    time.sleep(8)
    first.kill_process()
    time.sleep(5)
    if IS_PARTITIONED:
        restore_links()
    elif not IS_CONTROL:
        restart_node(second)
    time.sleep(20)
    new_result = cluster.run_command("token", "list", variables={"CDG_TOKEN": token}, check=False)
    old_result = cluster.run_command(
        "token", "list", variables={"CDG_SERVER": second.address}, check=False
    )
    return ("", True), (new_result.stderr, "revoked" in old_result.stderr)


run_comparison(compute_results)
