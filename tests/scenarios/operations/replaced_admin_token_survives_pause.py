"""A replaced administrator token grants nothing, also on nodes that missed its rotation.

Two of a thread's three nodes are paused during both steps of the rotation. They resume after the
majority of shard 0 has died; its third replica has the new generation. With --control, no node is
paused.
"""

# /// cases
# default = { duration_s = 25, failure = "got .*'can_read': True" }
# ///

import re
import signal
import time

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster, select_thread_apart_from_shard_0
from support.replicas import RpcError


def rotate_admin_token(cluster):
    """Run both steps of "Replacing the administrator token" in docs/operations.md."""
    result = cluster.run_command(
        "cluster", "rotate-admin-token", "--cluster-dir", cluster.directory
    )
    pattern = re.compile(r"^admin_token_\w+ = .*\n", re.MULTILINE)
    settings = pattern.findall(result.stdout)
    assert len(settings) == 2, f"expected the hash and the generation in {result.stdout!r}"
    for path in cluster.directory.glob("node-*/cdg.toml"):
        path.write_text("".join(settings) + pattern.sub("", path.read_text()))


def compute_results():
    cluster = Cluster(node_count=5, shard_count=10)
    thread, other_ids = select_thread_apart_from_shard_0(cluster)
    cluster.write_messages(thread, ["text"])
    [token_shard] = [shard for shard in cluster.get_status()["shards"] if shard["shard"] == 0]
    stale_ids = [
        node_id
        for node_id, address in cluster.addresses.items()
        if address not in token_shard["replicas"]
    ]
    paused_nodes = [] if IS_CONTROL else [cluster.nodes[node_id] for node_id in stale_ids]
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(4)  # The other nodes elect leaders.
    rotate_admin_token(cluster)
    time.sleep(5)  # Each running node refuses the old token within about a second.
    cluster.kill_nodes(*other_ids)
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    time.sleep(8)

    # `cluster.variables` still has the replaced token.
    variables = {"CDG_SERVER": ",".join(cluster.addresses[node_id] for node_id in stale_ids)}
    with cluster.open_replica(thread, variables=variables) as replica:
        replica.call_method("append_message", role="user", text="written with the replaced token")
        result = replica.try_method("sync", timeout_ms=15000)
        actual = {
            "can_read": "text" in replica.list_texts(),
            "can_write": not isinstance(result, RpcError),
        }
    return {"can_read": False, "can_write": False}, actual


run_comparison(compute_results)
