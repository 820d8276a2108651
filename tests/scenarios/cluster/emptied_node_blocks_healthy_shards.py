"""A thread whose three nodes run must sync, although an unrelated shard is unavailable and one
node has a new disk.

Nodes 1 and 2 of five are down, and the disk of the thread's host is replaced. --control restarts
the host with its disk.
"""

import shutil
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.node_faults import start_cluster, upload_message


def check_behavior(directory):
    cluster = start_cluster(directory, node_count=5, shard_count=40)
    addresses = {node.address for node in cluster.nodes[2:]}
    names = (f"web/thread-{index}" for index in range(200))
    thread = next(
        name for name in names if set(cluster.get_status("--thread", name)["replicas"]) == addresses
    )
    host = cluster.find_host(thread)
    for node in cluster.nodes[:2]:
        node.kill_process()
    assert not upload_message(directory, cluster.variables, thread, "before the restart")
    host.kill_process()
    if not IS_CONTROL:
        shutil.rmtree(host.directory / "data")
    host.start_process()
    time.sleep(15)
    print(cluster.run_command("cluster", "status", "--thread", thread).stdout)
    error = upload_message(
        directory,
        cluster.variables | {"CDG_SERVER": ",".join(addresses)},
        thread,
        "after the restart",
        timeout_ms=20000,
    )
    return "the thread syncs", str(error or "the thread syncs")


run_comparison(check_behavior, ROOT)
