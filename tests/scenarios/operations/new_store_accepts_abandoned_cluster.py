"""A delta that a new store uploads after a restore must be on the restored cluster if acknowledged.

Two of three machines are paused, so the operator restores on the third and two new ones. Clients
keep their CDG_SERVER, whose third address still works. Then the two machines return. --control
kills them instead.
"""

# /// cases
# default = { duration_s = 10 }
# ///

import signal

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster, allocate_address
from support.releases import stop_nodes


def compute_results():
    cluster, backup = Cluster(), ROOT / "backup"
    cluster.run_command("backup", backup)
    for node_id in [1, 2]:
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
    stop_nodes(cluster, 3)
    restored = Cluster(
        "restored",
        addresses=[cluster.addresses[3], allocate_address(), allocate_address()],
        restore_options=["--backup", backup, "--previous-dir", cluster.directory],
    )
    for node_id in [1, 2]:
        cluster.nodes[node_id].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    have_exited = wait_until(
        lambda: all(cluster.nodes[node_id].poll() is not None for node_id in [1, 2]), 30
    )
    assert have_exited or cluster.get_status("--server", cluster.addresses[1]).get("writable")
    # Any one store may reach the restored cluster first.
    threads = [f"web/task-{index}" for index in range(24)]
    for thread in threads:
        cluster.write_messages(thread, ["text"])
    missing_count = sum(restored.read_messages(thread) != ["text"] for thread in threads)
    return {"missing_count": 0}, {"missing_count": missing_count}


run_comparison(compute_results)
