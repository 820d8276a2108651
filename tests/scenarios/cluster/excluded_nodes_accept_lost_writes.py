"""Nodes that a forced recovery has excluded return, while one forced voter is down.

Node 1 and the witness stop. The operator forces recovery on nodes 2 and 3. Then node 2 stops, and
node 3 reboots on the disk that it had before, while node 1 and the witness return. They acknowledge
a message on the earlier timeline. When node 2 returns, they upload it to the forced
timeline.

twin: nobody forces recovery. The three running nodes have the same disks as above, and must
acknowledge the message and keep it.
empty: node 3 gets an empty disk, so the three acknowledge nothing until node 2 returns. In the
twin, a forced recovery ends that wait.
marker: node 3 keeps its restart marker, with the same result.
durable: the default history, which must not lose the message if it was acknowledged.
fresh: the default history, whose sync must return the message of the forced timeline.
"""

# /// cases
# default = { duration_s = 20 }
# twin = { duration_s = 15 }
# empty = { duration_s = 30 }
# "twin empty" = { duration_s = 25 }
# marker = { duration_s = 30 }
# durable = { duration_s = 20 }
# fresh = { duration_s = 20, failure = 'got .a stale answer' }
# ///

import shutil
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError

THREAD = "web/task"
IS_FORCED = "twin" not in sys.argv and not IS_CONTROL
MUST_WAIT = "empty" in sys.argv or ("marker" in sys.argv and IS_FORCED)


def stop_machines(cluster, *node_ids):
    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        cluster.remove_restart_marker(node_id)


def compute_results():
    cluster = Cluster(shard_count=1)
    cluster.add_witness()
    cluster.write_messages(THREAD, ["first"], "alice")
    time.sleep(1)  # The third voter has the message too.
    stop_machines(cluster, 1, 3, 4)
    data_directory = cluster.directory / "node-3/data"
    shutil.copytree(data_directory, ROOT / "old-disk")
    expected_texts = {"first", "later"}
    if IS_FORCED:
        cluster.start_nodes(3)
        time.sleep(3)  # Nodes 1 and 4 count as silent.
        cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        cluster.write_messages(THREAD, ["forced"], "bob")
        expected_texts.add("forced")
        cluster.kill_nodes(3)
        if "marker" not in sys.argv:
            cluster.remove_restart_marker(3)
    stop_machines(cluster, 2)
    shutil.rmtree(data_directory)
    if "empty" not in sys.argv:
        shutil.copytree(ROOT / "old-disk", data_directory)
    cluster.start_nodes(1, 3, 4)
    with cluster.open_replica(THREAD, "alice") as replica:
        replica.call_method("append_message", role="user", text="later")
        if MUST_WAIT:
            try:
                replica.call_method("sync", timeout_ms=10_000)
                return "no acknowledgement without node 2", "an acknowledgement"
            except RpcError as error:
                assert "unavailable" in str(error), error
            if IS_FORCED:
                cluster.start_nodes(2)
            else:
                cluster.run_command("cluster", "force-recover", "--accept-data-loss")
        replica.call_method("sync", timeout_ms=60_000)
        if "fresh" in sys.argv:
            is_fresh = set(replica.list_texts()) == expected_texts
            return "all messages", "all messages" if is_fresh else "a stale answer"

    if 2 not in cluster.nodes:
        cluster.start_nodes(2)
    cluster.require_health()
    is_kept = "later" in cluster.read_messages(THREAD)
    if "durable" in sys.argv:
        return "no lost message", "no lost message" if is_kept else "a lost message"
    cluster.read_messages(THREAD, "alice")
    return (True, expected_texts), (is_kept, set(cluster.read_messages(THREAD)))


run_comparison(compute_results)
