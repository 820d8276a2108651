"""A delta that old nodes acknowledge after a restore reaches the restored cluster at the next sync.

Twins: all nodes are paused, and then resume. Meanwhile the operator has restored at new addresses,
and those nodes are down for a restart; or, with `pause`, has done nothing. The client lists the
same servers, and gets an acknowledgement, in both. --control kills the old nodes instead.

sandbox: the store ends at its first acknowledgement, and the restored cluster must get its message.
"""

# /// cases
# default = { duration_s = 8 }
# pause = { duration_s = 4 }
# sandbox = { duration_s = 8, failure = 'got \[\]$' }
# ///

import signal
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster, allocate_address
from support.releases import stop_nodes

THREAD = "web/task"


def compute_results():
    cluster, backup = Cluster(), ROOT / "backup"
    cluster.run_command("backup", backup)
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGSTOP)
    addresses, current = [allocate_address() for _ in range(3)], cluster
    if "pause" not in sys.argv:
        options = ["--backup", backup, "--previous-dir", cluster.directory]
        current = Cluster("restored", addresses=addresses, restore_options=options)
        stop_nodes(current)
    is_killed = IS_CONTROL and current is not cluster
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGKILL if is_killed else signal.SIGCONT)
    servers = ",".join([*cluster.addresses.values(), *addresses])
    with current.open_replica(THREAD, variables={"CDG_SERVER": servers}) as replica:
        replica.call_method("append_message", role="user", text="text")
        if not is_killed:
            replica.call_method("sync", timeout_ms=60000)
        if "sandbox" in sys.argv and not is_killed:
            replica.kill_process()
            current.start_nodes(*current.addresses)
        elif current is not cluster:
            cluster.kill_nodes()
            current.start_nodes(*current.addresses)
            replica.call_method("sync", timeout_ms=60000)
    current.require_health()
    return ["text"], current.read_messages(THREAD, "reader")


run_comparison(compute_results)
