"""A new store that can reach the restored cluster must not take the old nodes' acknowledgement.

All nodes are paused, the operator restores at new addresses, and the old nodes resume. Each store
lists both clusters and dials a random server, so there are 16. --control kills the old nodes.
"""

# /// cases
# default = { duration_s = 15, failure = 'expected 16; got \d+$' }
# ///

import signal

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

THREAD, STORE_COUNT = "web/task", 16


def compute_results():
    cluster, backup = Cluster(), ROOT / "backup"
    cluster.run_command("backup", backup)
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGSTOP)
    options = ["--backup", backup, "--previous-dir", cluster.directory]
    restored = Cluster("restored", restore_options=options)
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    variables = {
        "CDG_SERVER": ",".join([*cluster.addresses.values(), *restored.addresses.values()])
    }
    for index in range(STORE_COUNT):
        with restored.open_replica(THREAD, f"store-{index}", variables=variables) as replica:
            replica.call_method("append_message", role="user", text=f"text {index}")
            replica.call_method("sync", timeout_ms=60000)
    return STORE_COUNT, len(restored.read_messages(THREAD, "reader"))


run_comparison(compute_results)
