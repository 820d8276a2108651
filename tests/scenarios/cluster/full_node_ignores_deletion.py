"""A node whose disk has filled with threads must erase them, and resume, when they are deleted.

Node 3 has a smaller disk than its peers. Only uploads fill it. --control stops at `low disk
space`, before `full disk`.
"""

import time

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison
from support.node_faults import (
    generate_text,
    get_conditions,
    get_metrics,
    start_cluster,
    upload_message,
)

MARKER = "q7Zk2vXw9LmT4pRb"


def check_behavior(directory):
    cluster = start_cluster(directory, disk_sizes_mib=(600, 600, 200))
    node, threads = cluster.nodes[2], ["web/marker"]
    assert not upload_message(directory, cluster.variables, threads[0], MARKER)
    condition = "low_disk_space" if IS_CONTROL else "full_disk"

    def has_lasting_condition():
        return condition in get_conditions(cluster, node) and (
            time.sleep(3) or condition in get_conditions(cluster, node)
        )

    while not has_lasting_condition():
        assert len(threads) < 300, f"node 3 does not report {condition}"
        threads.append(f"web/thread-{len(threads)}")
        assert not upload_message(directory, cluster.variables, threads[-1], generate_text(2 << 20))
    for thread in threads:
        result = cluster.run_command("threads", "delete", thread, "--yes")
        assert result.returncode == 0, result.stderr
    print(f"deleted all {len(threads)} threads")
    is_healthy = bool(cluster.wait_until_healthy(40))
    time.sleep(3)
    print(cluster.run_command("cluster", "status").stdout)
    for member in cluster.nodes:
        metrics = get_metrics(member)
        print(
            f"node {member.node_id}: {metrics['cdg_segment_bytes'] / 2**20:.0f} MiB of "
            f"segments, cdg_pending_erasures {metrics['cdg_pending_erasures']:.0f},",
            f"{len(list_files_containing(member.directory, MARKER))} files with deleted text",
        )
    actual = {
        "healthy": is_healthy,
        "node 3 erased the threads": get_metrics(node)["cdg_segment_bytes"] < 5 << 20,
    }
    return dict.fromkeys(actual, True), actual


run_comparison(check_behavior, ROOT)
