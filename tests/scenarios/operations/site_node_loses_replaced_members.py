"""A running site node must serve its clients after the members were replaced one at a time.

The documents require a listed member only when the site node starts. It must then also follow a
restore at the members' addresses. --control keeps one member.
"""

# /// cases
# default = { duration_s = 25 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import add_node, request_http
from support.releases import stop_nodes

THREAD = "web/task"


def compute_results():
    cluster = Cluster()
    cluster.write_messages(THREAD, ["first"])
    site_id = add_node(cluster, "--no-replicas")
    variables = {"CDG_SERVER": cluster.addresses[site_id]}
    assert cluster.read_messages(THREAD, variables=variables) == ["first"]
    for node_id in (1, 2) if IS_CONTROL else (1, 2, 3):
        cluster.variables["CDG_SERVER"] += "," + cluster.addresses[add_node(cluster)]
        cluster.run_command("cluster", "remove-node", node_id, "--cluster-dir", cluster.directory)
        stop_nodes(cluster, node_id)
        cluster.require_health()
    texts = cluster.read_messages(THREAD, variables=variables)
    print("/readyz of the site node:", request_http(cluster, site_id, "/readyz"))
    cluster.run_command("backup", ROOT / "backup")
    member_ids = [node_id for node_id in cluster.nodes if node_id != site_id]
    stop_nodes(cluster, *member_ids)
    restored = Cluster(
        "restored",
        addresses=[cluster.addresses[node_id] for node_id in member_ids],
        restore_options=["--backup", ROOT / "backup", "--previous-dir", cluster.directory],
    )
    return [["first"]] * 2, [texts, restored.read_messages(THREAD, variables=variables)]


run_comparison(compute_results)
