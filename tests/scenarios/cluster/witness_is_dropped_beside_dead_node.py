"""A witness that fails for 2 s beside a dead voter is removed, and is not added again.

default: three nodes and a witness. One follower dies. The host pauses for 3 s and resumes. Later
the host dies and the first node returns, so that three of the four members run.
five: five nodes. One voter of the thread dies. One of its witnesses reboots, which takes 3 s.
Later the other witness dies, so that two voters and one witness run.

The control omits the pause or the reboot.
"""

# /// cases
# default = { duration_s = 50, failure = 'got .unavailable: sync did not finish' }
# five = { duration_s = 50, failure = 'got .unavailable: sync did not finish' }
# ///

import signal
import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.replicas import RpcError

THREAD = "web/task"
OUTAGE_S = 3


def get_shard(cluster):
    return cluster.get_status()["shards"][0]


def list_node_ids(cluster, addresses):
    return [node_id for node_id, address in cluster.addresses.items() if address in addresses]


def compute_results():
    has_five_nodes = "five" in sys.argv
    cluster = Cluster(node_count=5 if has_five_nodes else 3, shard_count=1)
    if not has_five_nodes:
        cluster.add_witness()
    assert wait_until(lambda: cluster.get_status()["balanced"])
    cluster.write_messages(THREAD, ["first"])
    shard = get_shard(cluster)
    [host_id] = list_node_ids(cluster, [shard["host"]])
    witness_ids = list_node_ids(cluster, shard["witnesses"])
    dead_id = max(set(list_node_ids(cluster, shard["replicas"])) - {host_id})
    assert len(witness_ids) == (2 if has_five_nodes else 1), shard

    cluster.kill_nodes(dead_id)
    cluster.write_messages(THREAD, ["second"])
    if not IS_CONTROL and has_five_nodes:
        cluster.kill_nodes(witness_ids[0])
        cluster.remove_restart_marker(witness_ids[0])
        time.sleep(OUTAGE_S)
        cluster.start_nodes(witness_ids[0])
    elif not IS_CONTROL:
        cluster.nodes[host_id].send_signal(signal.SIGSTOP)
        time.sleep(OUTAGE_S)
        cluster.nodes[host_id].send_signal(signal.SIGCONT)
    time.sleep(15)
    cluster.write_messages(THREAD, ["third"])
    print("beside the dead node:", get_shard(cluster))

    if has_five_nodes:
        cluster.kill_nodes(witness_ids[1])
    else:
        cluster.kill_nodes(host_id)
        cluster.start_nodes(dead_id)
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("append_message", role="user", text="fourth")
        result = replica.try_method("sync", timeout_ms=25_000)
        actual = str(result) if isinstance(result, RpcError) else sorted(replica.list_texts())
    return ["first", "fourth", "second", "third"], actual


run_comparison(compute_results)
