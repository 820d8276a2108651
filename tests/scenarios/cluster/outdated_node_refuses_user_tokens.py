"""While shard 0 has no host, every node accepts a token that a majority of the members confirms.

Of seven nodes, one is paused while another user's token is created. Two replicas of shard 0 then
die, and that node resumes. With --control, it is not paused.
"""

# /// cases
# default = { duration_s = 45 }
# ///

import signal
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster


def is_accepted(cluster, node_id, token):
    variables = token | {"CDG_SERVER": cluster.addresses[node_id]}
    arguments = ("cluster", "status", "--timeout", "3s")
    return cluster.run_command(*arguments, variables=variables, check=False).returncode == 0


def compute_results():
    cluster = Cluster(node_count=7, shard_count=7)
    [shard] = [shard for shard in cluster.get_status()["shards"] if shard["shard"] == 0]
    replica_ids = [key for key, value in cluster.addresses.items() if value in shard["replicas"]]
    resumed_id, other_id, *_ = [key for key in cluster.addresses if key not in replica_ids]
    token = cluster.create_token("alice", "web=write")
    time.sleep(3)
    assert all(is_accepted(cluster, node_id, token) for node_id in cluster.nodes)

    cluster.variables["CDG_SERVER"] = ",".join(shard["replicas"])
    if not IS_CONTROL:
        cluster.nodes[resumed_id].send_signal(signal.SIGSTOP)
    time.sleep(3)
    cluster.create_token("bob", "web=write")
    time.sleep(5)  # The running nodes read the new token.
    cluster.kill_nodes(*replica_ids[:2])
    cluster.nodes[resumed_id].send_signal(signal.SIGCONT)
    time.sleep(6)  # A node trusts its last check of a token for less than 5 s.
    return {"resumed": True, "other": True}, {
        "resumed": wait_until(lambda: is_accepted(cluster, resumed_id, token), 20),
        "other": wait_until(lambda: is_accepted(cluster, other_id, token), 20),
    }


run_comparison(compute_results)
