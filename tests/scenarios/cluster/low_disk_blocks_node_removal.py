"""One of five nodes is low on disk space. `remove-node` of another, dead node never ends.

With --control, no node is low on disk space.
"""

import subprocess

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.node_faults import get_conditions, reduce_free_space, start_cluster

TIMEOUT_S = 60


def check_behavior(directory):
    cluster = start_cluster(directory, node_count=5, shard_count=256, disk_sizes_mib=(200,))
    low_node = cluster.nodes[0]
    if not IS_CONTROL:
        reduce_free_space(low_node, 32)
        assert wait_until(lambda: get_conditions(cluster, low_node) == ["low_disk_space"]), (
            "node 1 does not report low_disk_space"
        )
    cluster.nodes[3].kill_process()
    try:
        result = cluster.run_command(
            "cluster", "remove-node", 4, "--cluster-dir", cluster.directory, timeout_s=TIMEOUT_S
        )
        return "exit status 0", f"exit status {result.returncode}"
    except subprocess.TimeoutExpired as error:
        return (
            "exit status 0",
            f"no exit after {TIMEOUT_S} s: {(error.stderr or b'').decode().splitlines()[-1:]}",
        )


run_comparison(check_behavior, ROOT)
