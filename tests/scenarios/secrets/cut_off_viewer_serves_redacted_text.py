"""A node's viewer stops showing a redacted text or a deleted thread within seconds.

Node 3 has the thread open in its viewer, and then loses its links to the other nodes. Browsers
still reach it. The other two erase the secret. Fifteen seconds later, a new request goes to node 3.
It may fail, but must not return the secret. The control cuts no link.

deleted: the thread is deleted instead.
"""

# /// cases
# default = { duration_s = 30 }
# deleted = { duration_s = 30 }
# ///

import json
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET, THREAD, create_repository
from support.network_cluster import NetworkCluster, cut_links, list_pairs
from support.operations import query_viewer

DELAY_S = 15


def compute_results():
    cluster = NetworkCluster(ROOT, shard_count=2)
    viewer_node = cluster.nodes[2]
    checkout = create_repository("checkout")
    servers = ",".join(node.address for node in cluster.nodes[:2])
    checkout.variables = cluster.variables | {"CDG_SERVER": servers}
    checkout.run_shell(f"cdg init --thread {THREAD}; echo {SECRET} > key.txt; cdg sync")

    def run_query(method, **parameters):
        return query_viewer(cluster, viewer_node.address, THREAD, method, **parameters)[1]

    head = json.loads(run_query("get_status", branch="main"))["head"]
    assert SECRET in run_query("read_file", version=head, path="key.txt")
    if not IS_CONTROL:
        cut_links(list_pairs(viewer_node, cluster.nodes))
    checkout.run_shell("cdg sync")
    if "deleted" in sys.argv:
        checkout.run_cdg("threads", "delete", THREAD, "--yes")
    else:
        result = checkout.run_cdg("redact", "--text", SECRET)
        assert "no longer serves" in result.stderr, result.stderr
    time.sleep(DELAY_S)
    try:
        answer = run_query("read_file", version=head, path="key.txt")
    except TimeoutError:
        answer = ""
    return {"has_secret": False}, {"has_secret": SECRET in answer}


run_comparison(compute_results)
