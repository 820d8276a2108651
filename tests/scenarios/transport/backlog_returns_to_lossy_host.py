"""A client with a working route to a healthy node must upload its backlog, although its route to
the host drops large packets.

The route to the host drops packets over 1,400 bytes, as a tunnel with a wrong MTU does.
CDG_SERVER names only the other nodes. The backlog has 20,000 deltas. --control: it has the same
text in 5,000 deltas.
"""

# /// cases
# default = { duration_s = 47, needs = ["nft"] }
# ///

from support.case import IS_CONTROL, ROOT, run_check, run_checked
from support.network_cluster import Host, NetworkCluster
from support.network_paths import generate_text
from support.replicas import Replica, RpcError

DELTA_COUNT = 5000 if IS_CONTROL else 20_000


def check_behavior(directory):
    cluster, laptop = NetworkCluster(directory), Host(10)
    host = cluster.find_host("shop/task")
    rule = f"ip saddr {laptop.ip} ip daddr {host.ip} meta length > 1400 drop"
    run_checked(
        "nft",
        "-f",
        "-",
        input=(
            "table ip mtu "
            f"{{\n chain forward {{\n type filter hook forward priority 0;\n {rule}\n }}\n}}\n"
        ),
    )
    servers = ",".join(node.address for node in cluster.nodes if node is not host)
    replica = Replica(
        directory / "store", "shop/task", cluster.variables | {"CDG_SERVER": servers}, laptop
    )
    text, length = generate_text(200_000), 200_000 // DELTA_COUNT
    replica.call_method("create_file", path="a.txt", text="")
    replica.call_method(
        "edit_file",
        path="a.txt",
        splices=[[0, 0, text[index * length :][:length]] for index in range(DELTA_COUNT)],
    )
    result = replica.try_method("sync", timeout_ms=45_000)
    return not isinstance(result, RpcError), "`sync` to succeed through a relaying node", result


run_check(check_behavior, ROOT)
