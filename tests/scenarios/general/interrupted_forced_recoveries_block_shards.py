"""After two interrupted forced recoveries, three running nodes with intact disks become healthy
without an operator.

Nodes 1 and 3, and then nodes 2 and 3, are killed during `force-recover`. They run alternately,
so that the kill follows a chosen number of round trips. --control lets both recoveries finish.
"""

import signal
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import THREAD
from support.local_cluster import Cluster

ROUND_TRIP_COUNTS = [(3, 4), (4, 3), (3, 3), (4, 4)]


def run_recovery(cluster, node_id, round_trip_count):
    cluster.start_nodes(node_id, 3)
    time.sleep(3)
    node, third_node = cluster.nodes[node_id], cluster.nodes[3]
    third_node.send_signal(signal.SIGSTOP)
    command = cluster.start_command(
        "cluster",
        "force-recover",
        "--accept-data-loss",
        variables={"CDG_SERVER": cluster.addresses[node_id]},
    )
    time.sleep(0.3)
    for paused_node, running_node in [(node, third_node), (third_node, node)] * round_trip_count:
        paused_node.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        running_node.send_signal(signal.SIGCONT)
        time.sleep(0.15)
    if IS_CONTROL:
        third_node.send_signal(signal.SIGCONT)
        assert command.wait(60) == 0, "force-recover failed"
    command.kill()
    cluster.kill_nodes()


def compute_results():
    for index, counts in enumerate(ROUND_TRIP_COUNTS[: 1 if IS_CONTROL else None]):
        cluster = Cluster(f"cluster-{index}", shard_count=64)
        cluster.write_messages(THREAD, ["before"])
        cluster.kill_nodes()
        for node_id, round_trip_count in enumerate(counts, 1):
            run_recovery(cluster, node_id, round_trip_count)
        cluster.start_nodes(1, 2, 3)
        if not wait_until(cluster.is_healthy, 40):
            return "healthy within 40 s", " ".join(
                cluster.run_command("cluster", "status", check=False).stdout.split()
            )
        cluster.kill_nodes()
    return "healthy within 40 s", "healthy within 40 s"


run_comparison(compute_results)
