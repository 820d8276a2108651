"""A thread syncs while two of its three nodes run.

`crash`: node 1 dies, and node 2 crashes and restarts 1 s later; --control waits 20 s between the
two. `reboot`: the same, but node 2 loses its restart marker. `return`: node 1 is down for 20 s,
node 2 dies, and node 1 returns; --control returns node 1 before node 2 dies. The last two cases
have a witness, unless `no_witness` is given. The thread must then wait, the status must say so,
and a forced recovery must resume it with every message.
"""

# /// cases
# crash = { duration_s = 5 }
# reboot = { duration_s = 7 }
# return = { duration_s = 27 }
# "reboot no_witness" = { duration_s = 20 }
# "return no_witness" = { duration_s = 40 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, start_cluster
from support.replicas import RpcError


def force_recovery_after_wait(cluster, replica):
    try:
        replica.call_method("sync", timeout_ms=12_000)
        raise AssertionError("two of three nodes acknowledged without proof of their disks")
    except RpcError as error:
        assert "unavailable" in str(error), error
    status = cluster.run_command("cluster", "status", "--check", check=False)
    assert status.returncode != 0 and "unavailable" in status.stdout, status.stdout
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")


def compute_results():
    cluster = start_cluster(node_count=3)
    if "crash" not in sys.argv and "no_witness" not in sys.argv:
        cluster.add_witness()
    cluster.write_messages(THREAD, ["before"])
    cluster.kill_nodes(1)
    expected_texts = ["before", "after"]
    if "return" not in sys.argv:
        time.sleep(20 if IS_CONTROL else 1)
        cluster.kill_nodes(2)
        if "reboot" in sys.argv:
            cluster.remove_restart_marker(2)
        cluster.start_nodes(2)
    else:
        time.sleep(20)
        cluster.write_messages(THREAD, ["during"])
        expected_texts.insert(1, "during")
        if IS_CONTROL:
            cluster.start_nodes(1)
            cluster.require_health()
        cluster.kill_nodes(2)
        if not IS_CONTROL:
            cluster.start_nodes(1)
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("append_message", role="user", text="after")
        if "no_witness" in sys.argv and not IS_CONTROL:
            force_recovery_after_wait(cluster, replica)
        try:
            replica.call_method("sync", timeout_ms=35_000)
            result = "a sync within 35 s"
        except RpcError as error:
            result = str(error)
    assert all(node.poll() is None for node in cluster.nodes.values()), "a node has exited"
    texts = cluster.read_messages(THREAD) if result == "a sync within 35 s" else []
    return ("a sync within 35 s", set(expected_texts)), (result, set(texts))


run_comparison(compute_results)
