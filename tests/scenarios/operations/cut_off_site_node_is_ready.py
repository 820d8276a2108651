"""A site node that reaches no member must fail /readyz, so that its load balancer uses another one.

--control leaves its links to the members intact.
"""

# /// cases
# default = { duration_s = 60, failure = 'got \(200, RpcError\(.unavailable' }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.network_cluster import NetworkCluster, Node, cut_links, list_pairs
from support.replicas import Replica, RpcError
from support.stateful_set import request_status_code


def check_readiness():
    cluster = NetworkCluster(ROOT, 6)
    site = Node(4, cluster.directory / "node-4")
    cluster.run_command(
        "cluster", "add-node", "--no-replicas", site.address, "--cluster-dir", cluster.directory
    )
    site.start_process()
    assert wait_until(lambda: request_status_code(site.ip) == 200), "the site node is not ready"
    variables = cluster.variables | {"CDG_SERVER": site.address}
    with Replica(ROOT / "store", "web/task", variables) as replica:
        replica.call_method("sync")
        if not IS_CONTROL:
            cut_links(list_pairs(site, cluster.nodes))
        time.sleep(40)
        result = replica.try_method("sync", timeout_ms=15000)
    code, has_failed = request_status_code(site.ip), isinstance(result, RpcError)
    return (code == 200) != has_failed, "200 only if a sync works", (code, has_failed and result)


run_check(check_readiness)
