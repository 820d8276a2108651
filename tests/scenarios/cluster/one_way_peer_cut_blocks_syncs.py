"""A node cannot connect to the peer port of one other node, which still reaches it.

A client that has only the first node's address must sync a thread that the second node hosts.

default: five nodes. The first node has no replica of the thread.
restart: three nodes. The first node's process restarts while the port is blocked.

The control also blocks the opposite direction.
"""

# /// cases
# default.duration_s = 50
# default.needs = ["nft"]
# default.failure = 'got \[.unavailable: sync did not finish'
# restart.duration_s = 50
# restart.needs = ["nft"]
# restart.failure = 'got \[.unavailable: sync did not finish'
# ///

import sys
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_checked, run_comparison, wait_until
from support.network_cluster import NetworkCluster
from support.node_faults import upload_message

PEER_PORT = 7401
IS_RESTARTED = "restart" in sys.argv


def block_peer_port(source, destination):
    rules = f"""
        add table ip faults
        add chain ip faults forward {{ type filter hook forward priority 0; }}
        add rule ip faults forward ip saddr {source.ip} ip daddr {destination.ip} \
            tcp dport {PEER_PORT} drop
    """
    run_checked("nft", "-f", "-", input=rules)


def select_thread(cluster, entry_node):
    """Return a thread of another host. With five nodes, `entry_node` has no replica of it."""
    shards = cluster.get_status()["shards"]
    for index in range(200):
        thread = f"web/{index}"
        shard = shards[cluster.get_status("--thread", thread)["shard"]]
        is_replica = entry_node.address in shard["replicas"]
        if shard["host"] != entry_node.address and is_replica == IS_RESTARTED:
            return thread
    raise RuntimeError("none of 200 threads has a suitable shard")


def compute_results():
    cluster = NetworkCluster(ROOT, shard_count=8, node_count=3 if IS_RESTARTED else 5)
    assert wait_until(lambda: cluster.get_status()["balanced"])
    entry_node = cluster.nodes[-1]
    thread = select_thread(cluster, entry_node)
    host = cluster.find_host(thread)
    variables = cluster.variables | {"CDG_SERVER": entry_node.address}
    assert upload_message(ROOT, variables, thread, "before") is None

    block_peer_port(entry_node, host)
    if IS_CONTROL:
        block_peer_port(host, entry_node)
    if IS_RESTARTED:
        entry_node.kill_process()
        entry_node.start_process()
    time.sleep(12)
    require_trigger(IS_CONTROL or cluster.find_host(thread) is host, "the thread has a new host")
    assert upload_message(ROOT, cluster.variables, thread, "through all nodes") is None
    print("healthy:", cluster.is_healthy())
    errors = [upload_message(ROOT, variables, thread, "through one node", 10_000) for _ in range(3)]
    return [], [str(error) for error in errors if error]


run_comparison(compute_results)
