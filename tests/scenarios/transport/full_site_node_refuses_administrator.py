"""Beyond `max_connections`, an administrator can still send requests. Two live clients fill a
site node whose limit is 2.

--control: they fill a member with that limit.
"""

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.network_cluster import Cluster, Replica
from support.network_paths import set_limits, start_site_node


def check_behavior(directory):
    cluster = Cluster(directory, should_start=False)
    if IS_CONTROL:
        set_limits(cluster, max_connections=2)
    cluster.start_nodes()
    node = (
        cluster.find_host("shop/task")
        if IS_CONTROL
        else start_site_node(cluster, settings="limits = { max_connections = 2 }")
    )
    variables = {
        "CDG_SERVER": node.address,
        "CDG_TOKEN": cluster.create_token("alice", "shop=write"),
    }
    replicas = [Replica(directory / f"store-{index}", "shop/task", variables) for index in range(3)]
    for replica in replicas:
        replica.call_method("connect")
    assert wait_until(
        lambda: any(
            "max_connections" in str(replica.call_method("get_status")["sync_error"])
            for replica in replicas
        )
    ), "the node is not full"
    result = cluster.run_command("token", "list", "--server", node.address, "--timeout", "5s")
    return (
        result.returncode == 0,
        "`cdg token list` with the administrator token to succeed",
        f"exit status {result.returncode} {result.stderr.strip()}",
    )


run_check(check_behavior, ROOT)
