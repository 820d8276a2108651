"""A revocation must not return while a majority of the members can still confirm the token.

Three of seven nodes, the replicas of shard 0, are partitioned with the administrator. The other
four keep accepting the token, so the command must fail. The token must end after the partition.
--control omits the partition.
"""

# /// cases
# default = { duration_s = 40 }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.network_cluster import NetworkCluster, cut_links, list_pairs


def compute_results():
    cluster = NetworkCluster(ROOT, shard_count=5, node_count=7)
    [shard] = [shard for shard in cluster.get_status()["shards"] if shard["shard"] == 0]
    minority = [node for node in cluster.nodes if node.address in shard["replicas"]]
    majority = [node for node in cluster.nodes if node not in minority]
    arguments = ("token", "create", "--user", "user", "--role", "web=read")
    token = cluster.run_command(*arguments, check=False).stdout.strip()

    def is_accepted(node):
        variables = {"CDG_SERVER": node.address, "CDG_TOKEN": token}
        result = cluster.run_command(
            "cluster", "status", "--timeout", "3s", variables=variables, check=False
        )
        return result.returncode == 0

    assert all(map(is_accepted, cluster.nodes))
    pairs = [pair for node in minority for pair in list_pairs(node, majority)]
    restore_links = cut_links([] if IS_CONTROL else pairs)
    time.sleep(7)
    assert is_accepted(majority[0])
    arguments = ("token", "revoke", "--user", "user", "--timeout", "8s")
    result = cluster.run_command(
        *arguments, variables={"CDG_SERVER": minority[0].address}, check=False
    )
    actual = {"has_returned": result.returncode == 0, "is_accepted": is_accepted(majority[0])}
    assert IS_CONTROL or "the revocation is stored" in result.stderr, result.stderr
    restore_links()
    assert wait_until(lambda: not any(map(is_accepted, cluster.nodes)), 60)
    return {"has_returned": IS_CONTROL, "is_accepted": not IS_CONTROL}, actual


run_comparison(compute_results)
