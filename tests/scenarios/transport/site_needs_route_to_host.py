"""A site node that reaches two healthy members must sync every thread.

The cluster is healthy. Only the route between the site node and the thread's host is cut.
--control: the client, on the site node's machine and with the same cut, dials the members.
"""

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Cluster, Replica, RpcError, cut_links, list_pairs
from support.network_paths import start_site_node


def check_behavior(directory):
    cluster = Cluster(directory)
    site = start_site_node(cluster)
    variables = (
        cluster.variables
        | {"CDG_TOKEN": cluster.create_token("alice", "shop=write")}
        | ({} if IS_CONTROL else {"CDG_SERVER": site.address})
    )
    cut_links(list_pairs(site, [cluster.find_host("shop/task")]))
    replica = Replica(directory / "store", "shop/task", variables, site)
    replica.call_method("append_message", role="user", text="text")
    result = replica.try_method("sync", timeout_ms=45_000)
    return (
        not isinstance(result, RpcError),
        "`sync` to succeed through one of the other two members",
        result,
    )


run_check(check_behavior, ROOT)
