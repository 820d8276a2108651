"""A site node must not pass its clients to a restore drill on the machine of a removed member.

The documents forbid a drill only at the address of a member. The client names only the site node.
With `direct` there is no site node, and the client keeps its original CDG_SERVER. It dials a
random server first, so it syncs 40 times.
--control runs the drill at an unused address.
"""

# /// cases
# default = { duration_s = 15 }
# direct = { duration_s = 25 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster, allocate_address
from support.operations import add_node
from support.releases import stop_nodes

THREAD = "web/task"


def write_message(cluster, variables, text):
    with cluster.open_replica(THREAD, "alice", variables) as replica:
        replica.call_method("append_message", role="user", text=text)
        replica.call_method("sync")


def compute_results():
    cluster = Cluster()
    variables = cluster.variables | cluster.create_token("alice", "web=write")
    if "direct" not in sys.argv:
        variables["CDG_SERVER"] = cluster.addresses[add_node(cluster, "--no-replicas")]
    write_message(cluster, variables, "first")
    host = cluster.get_status("--thread", THREAD)["host"]
    address = cluster.addresses[1] if "direct" in sys.argv else host
    node_id = next(i for i, other in cluster.addresses.items() if other == address)
    cluster.variables["CDG_SERVER"] = cluster.addresses[add_node(cluster)]
    cluster.run_command("cluster", "remove-node", node_id, "--cluster-dir", cluster.directory)
    stop_nodes(cluster, node_id)
    cluster.run_command("backup", ROOT / "backup")
    drill = Cluster(
        "drill",
        addresses=[allocate_address() if IS_CONTROL else address],
        restore_options=["--backup", ROOT / "backup", "--previous-dir", cluster.directory],
    )
    texts = ["second"] * (40 if "direct" in sys.argv else 1)
    for text in texts:
        write_message(cluster, variables, text)
    stop_nodes(drill)
    cluster.require_health()
    expected = ["first", *texts]
    return {"new store": expected, "alice": expected}, {
        "new store": cluster.read_messages(THREAD, variables=variables),
        "alice": cluster.read_messages(THREAD, "alice", variables),
    }


run_comparison(compute_results)
