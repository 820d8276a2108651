"""A node that restarts while shard 0 has no host gets the current tokens from its peers.

Of seven nodes, two replicas of shard 0 die after a revocation, and a third node restarts. It must
accept a valid token and one delegated from it, and refuse the revoked token and one delegated from
that. With --control, no node restarts.
"""

# /// cases
# default = { duration_s = 30 }
# ///

import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster


def compute_results():
    cluster = Cluster(node_count=7, shard_count=7)
    [shard] = [shard for shard in cluster.get_status()["shards"] if shard["shard"] == 0]
    replica_ids = [key for key, value in cluster.addresses.items() if value in shard["replicas"]]
    restarted_id = next(key for key in cluster.addresses if key not in replica_ids)

    def is_accepted(token, node_id=restarted_id):
        variables = token | {"CDG_SERVER": cluster.addresses[node_id]}
        arguments = ("cluster", "status", "--timeout", "3s")
        return cluster.run_command(*arguments, variables=variables, check=False).returncode == 0

    tokens = {}
    for user in ("valid", "revoked"):
        tokens[user] = cluster.create_token(user, "web=write")
        result = cluster.run_command("token", "delegate", "--thread=web/a", variables=tokens[user])
        tokens[f"{user} delegate"] = {"CDG_TOKEN": result.stdout.strip()}
    assert all(wait_until(lambda token=token: is_accepted(token)) for token in tokens.values())
    cluster.run_command("token", "revoke", "--user", "revoked")
    # A node that accepts a later token has also read the revocation.
    token = cluster.create_token("latest", "web=read")
    assert all(wait_until(lambda key=key: is_accepted(token, key)) for key in cluster.nodes)
    time.sleep(3)

    cluster.kill_nodes(*replica_ids[:2])
    if not IS_CONTROL:
        cluster.kill_nodes(restarted_id)
        cluster.start_nodes(restarted_id)
    time.sleep(6)  # A node trusts its last check of a token for less than 5 s.
    return ["valid", "valid delegate"], [
        name
        for name, token in tokens.items()
        if wait_until(lambda token=token: is_accepted(token), 60 if "valid" in name else 0)
    ]


run_comparison(compute_results)
