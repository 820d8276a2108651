"""`/readyz` fails on a node that is cut off from all its peers, and so serves no client.

default: the node is a witness. drained: it was emptied by `remove-node --drain`.
The control cuts off a node that has replicas.
"""

# /// cases
# default = { duration_s = 40, failure = 'got 200$' }
# drained = { duration_s = 40, failure = 'got 200$' }
# ///

import ssl
import sys
import time
import urllib.error
import urllib.request

from support.case import IS_CONTROL, ROOT, run_comparison
from support.network_cluster import NetworkCluster, Node, cut_links, list_pairs
from support.node_faults import upload_message


def get_readiness_status(node):
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
    )
    try:
        return opener.open(f"https://{node.ip}:7402/readyz", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


def compute_results():
    cluster = NetworkCluster(ROOT, shard_count=4)
    added_node = Node(4, cluster.directory / "node-4")
    options = [] if "drained" in sys.argv else ["--witness"]
    cluster.run_command(
        "cluster", "add-node", *options, added_node.address, "--cluster-dir", cluster.directory
    )
    added_node.start_process()
    cluster.require_health()
    if "drained" in sys.argv:
        cluster.run_command("cluster", "remove-node", "--drain", added_node.node_id)
    node = cluster.nodes[0] if IS_CONTROL else added_node
    variables = cluster.variables | {"CDG_SERVER": node.address}
    assert upload_message(ROOT, variables, "web/task", "before") is None

    cut_links(list_pairs(node, [*cluster.nodes, added_node]))
    time.sleep(20)
    assert upload_message(ROOT, variables, "web/task", "after", timeout_ms=8000)
    return 503, get_readiness_status(node)


run_comparison(compute_results)
