"""Node 3 restarts while its link to node 1 is cut. 25 s later, node 1 restarts with SIGTERM, and
no shard has a host.

With --control, node 3 is cut from both peers.
"""

import signal
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.network_cluster import cut_links, list_pairs
from support.node_faults import start_cluster, upload_message


def check_behavior(directory):
    cluster = start_cluster(directory)
    first, second, third = cluster.nodes
    variables = cluster.variables | {"CDG_SERVER": f"{first.address},{second.address}"}
    cut_links(list_pairs(third, [first, second] if IS_CONTROL else [first]))
    third.kill_process()
    third.start_process()
    time.sleep(25)
    assert upload_message(directory, variables, "project/thread", "first") is None, (
        "the sync before the restart of node 1 failed"
    )
    first.kill_process(signal.SIGTERM)
    first.start_process()
    return None, upload_message(directory, variables, "project/thread", "second", timeout_ms=40000)


run_comparison(check_behavior, ROOT)
