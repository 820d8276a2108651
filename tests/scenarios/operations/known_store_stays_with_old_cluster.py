"""A store that reaches a restored cluster must not silently take the old nodes' acknowledgement.

Eight stores have synced with the old cluster. All nodes are paused, the operator restores at new
addresses, and the old nodes resume. Each store lists both clusters. Its sync must fail, or reach
the restored cluster. --control kills the old nodes instead.

new_token: the stores use a token that is newer than the backup.
"""

# /// cases
# default = { duration_s = 8 }
# new_token = { duration_s = 8 }
# ///

import signal
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError

THREAD, STORES = "web/task", [f"store-{index}" for index in range(8)]


def compute_results():
    cluster, backup = Cluster(), ROOT / "backup"
    for store in STORES:
        cluster.write_messages(THREAD, ["first"], store)
    cluster.run_command("backup", backup)
    token = cluster.create_token("alice", "web=write") if "new_token" in sys.argv else {}
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGSTOP)
    options = ["--backup", backup, "--previous-dir", cluster.directory]
    restored = Cluster("restored", restore_options=options)
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    if not IS_CONTROL:
        cluster.require_health()
    servers = ",".join([*cluster.addresses.values(), *restored.addresses.values()])
    acknowledged_texts = set()
    for store in STORES:
        with restored.open_replica(THREAD, store, {"CDG_SERVER": servers} | token) as replica:
            replica.call_method("append_message", role="user", text=store)
            try:
                replica.call_method("sync", timeout_ms=60000)
                acknowledged_texts.add(store)
            except RpcError as error:
                assert "syncs with neither" in str(error) or error.kind == "unauthorized", error
    return [], sorted(acknowledged_texts - set(restored.read_messages(THREAD, "reader")))


run_comparison(compute_results)
