"""A deletion that never committed must not erase the deltas that follow a forced recovery.

The disks of two nodes stall, so only the host stores the deletion, and the command fails. All
machines reboot, and the host's does not start. The operator forces recovery on two current disks,
and the thread is used again. Then the third machine is repaired. --control omits the deletion.
"""

# /// cases
# default = { duration_s = 40, needs = ["strace"] }
# ///

import subprocess
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.replicas import RpcError

THREAD = "web/task"


def stall_writes(cluster, node_id):
    paths = (cluster.directory / f"node-{node_id}/data").iterdir()
    calls = "write,writev,pwrite64,pwritev"
    return subprocess.Popen(
        [
            *("strace", "-f", "-qq", "-o", "/dev/null", f"-p{cluster.nodes[node_id].pid}"),
            *(f"-P{path}" for path in paths),
            *("-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=10s"),
        ]
    )


def compute_results():
    cluster = Cluster(shard_count=1)
    cluster.write_messages(THREAD, ["before"])
    time.sleep(2)  # The third voter has the message too.
    address = cluster.get_status("--thread", THREAD)["host"]
    [host_id] = [node for node, other in cluster.addresses.items() if other == address]
    other_ids = [node for node in cluster.addresses if node != host_id]
    tracers = [stall_writes(cluster, node_id) for node_id in other_ids]
    time.sleep(1)
    if not IS_CONTROL:
        command = ["threads", "delete", THREAD, "--yes", "--timeout", "2s"]
        result = cluster.run_command(*command, check=False, variables={"CDG_SERVER": address})
        print(result.stderr)
        assert result.returncode == 1, result
    for process in [*cluster.nodes.values(), *tracers]:
        process.kill()
    cluster.kill_nodes()
    for node_id in cluster.addresses:
        cluster.remove_restart_marker(node_id)
    cluster.start_nodes(*other_ids)
    time.sleep(4)  # The host counts as silent.
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")
    assert cluster.read_messages(THREAD) == ["before"], "the deletion has committed"
    cluster.write_messages(THREAD, ["acknowledged afterwards"])

    cluster.start_nodes(host_id)
    cluster.require_health()
    wait_until(lambda: isinstance(cluster.read_messages(THREAD), RpcError), 5, 1)
    texts = cluster.read_messages(THREAD)
    actual = texts if isinstance(texts, RpcError) else sorted(texts)
    return ["acknowledged afterwards", "before"], actual


run_comparison(compute_results)
