"""A delta that a new store uploads after a restore must be on the restored cluster if acknowledged.

All nodes are paused, so the operator restores at new addresses. Clients list the addresses of both
clusters. Then the old nodes return, while the restored ones are down for a restart. --control kills
the old nodes instead, so the upload waits for the restored cluster.
"""

# /// cases
# default = { duration_s = 4, failure = 'got \[\]' }
# ///

import signal
from contextlib import suppress

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster, RpcError
from support.releases import stop_nodes

THREAD = "web/task"


def compute_results():
    cluster, backup = Cluster(), ROOT / "backup"
    cluster.run_command("backup", backup)
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGSTOP)
    restored = Cluster(
        "restored", restore_options=["--backup", backup, "--previous-dir", cluster.directory]
    )
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    stop_nodes(restored)
    servers = ",".join([*cluster.addresses.values(), *restored.addresses.values()])
    with restored.open_replica(THREAD, variables={"CDG_SERVER": servers}) as replica:
        replica.call_method("append_message", role="user", text="text")
        is_acknowledged = False
        with suppress(RpcError):
            replica.call_method("sync", timeout_ms=3000 if IS_CONTROL else 30000)
            is_acknowledged = True
        if not is_acknowledged:
            restored.start_nodes(*restored.addresses)
            replica.call_method("sync", timeout_ms=60000)
    if is_acknowledged:
        restored.start_nodes(*restored.addresses)
    restored.require_health()
    return ["text"], restored.read_messages(THREAD)


run_comparison(compute_results)
