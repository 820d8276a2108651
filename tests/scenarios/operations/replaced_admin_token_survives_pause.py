"""A replaced administrator token grants nothing, also on nodes that missed its rotation.

Two of a thread's three nodes are paused during both steps of the rotation, which must fail and name
them. They resume after the majority of shard 0 has died; its third replica has the new generation.
With --control, no node is paused.

restart: no node is paused, so the rotation succeeds. The two nodes then restart alone, with their
old configurations, and must refuse the replaced token from their first answer on.
"""

# /// cases
# default = { duration_s = 25 }
# restart = { duration_s = 15 }
# ///

import re
import signal
import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster, select_thread_apart_from_shard_0
from support.replicas import RpcError


def rotate_admin_token(cluster, paused_ids):
    """Run both steps of "Replacing the administrator token" in docs/guides/tokens.md."""
    result = cluster.run_command(
        "cluster", "rotate-admin-token", "--cluster-dir", cluster.directory, check=False
    )
    named_ids = [node for node, address in cluster.addresses.items() if address in result.stderr]
    assert (named_ids, result.returncode != 0) == (paused_ids, bool(paused_ids)), result.stderr
    pattern = re.compile(r"^admin_token_\w+ = .*\n", re.MULTILINE)
    settings = pattern.findall(result.stdout)
    assert len(settings) == 2, f"expected the hash and the generation in {result.stdout!r}"
    for path in cluster.directory.glob("node-*/cdg.toml"):
        path.write_text("".join(settings) + pattern.sub("", path.read_text()))


def restart_with_old_configurations(cluster, node_ids):
    configs = {path: path.read_text() for path in cluster.directory.glob("node-*/cdg.toml")}
    rotate_admin_token(cluster, [])
    cluster.kill_nodes()
    for path, text in configs.items():
        path.write_text(text)
    cluster.start_nodes(*node_ids)
    new_token = (cluster.directory / "admin.token").read_text().strip()
    results = []
    for node_id in node_ids:
        server = ("--server", cluster.addresses[node_id])
        old_result = cluster.run_command("cluster", "status", "--json", *server, check=False)
        new_result = cluster.run_command(
            "cluster", "status", "--json", *server, check=False, variables={"CDG_TOKEN": new_token}
        )
        results.append((bool(old_result.stdout), bool(new_result.stdout)))
    return [(False, True)] * len(node_ids), results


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
    if "restart" in sys.argv:
        return restart_with_old_configurations(cluster, stale_ids)
    paused_ids = [] if IS_CONTROL else stale_ids
    paused_nodes = [cluster.nodes[node_id] for node_id in paused_ids]
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(4)  # The other nodes elect leaders.
    rotate_admin_token(cluster, paused_ids)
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
