"""In a cluster of five, low disk space on nodes 1 and 2 must not stop a thread whose replicas
are nodes 3, 4 and 5.

--control leaves node 2 with free space.
"""

import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.node_faults import get_conditions, reduce_free_space, start_cluster, upload_message


def check_behavior(directory):
    cluster = start_cluster(directory, node_count=5, shard_count=40, disk_sizes_mib=(100, 100))
    low_nodes = cluster.nodes[: 1 if IS_CONTROL else 2]
    addresses = {node.address for node in cluster.nodes[2:]}
    names = (f"web/thread-{index}" for index in range(60))
    threads = [
        name for name in names if set(cluster.get_status("--thread", name)["replicas"]) == addresses
    ]
    for node in low_nodes:
        reduce_free_space(node, 17)
    assert wait_until(
        lambda: all(get_conditions(cluster, node) == ["low_disk_space"] for node in low_nodes)
    )
    time.sleep(5)
    print(cluster.run_command("cluster", "status").stdout)
    threads_by_host = {cluster.find_host(thread).node_id: thread for thread in threads}
    assert threads_by_host, "no thread has the replicas 3, 4 and 5"
    errors = {
        host: upload_message(directory, cluster.variables, thread, "hello", timeout_ms=12000)
        for host, thread in threads_by_host.items()
    }
    print(errors)
    return (
        "refusing hosts: []",
        f"refusing hosts: {sorted(host for host, error in errors.items() if error)}",
    )


run_comparison(check_behavior, ROOT)
