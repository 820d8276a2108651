"""A new store that reaches two restores of one cluster must take an acknowledgement from neither.

The twins leave the same two running clusters. By default all nodes are paused, the operator
restores at new addresses, and the old nodes resume. In `test_restore`, the operator restores
beside the cluster, but omits --drill. Each store lists both clusters and dials a random server, so
there are 16. Each must be refused, and must sync once the unused cluster is stopped.
--control stops that one first.

`silent`: a paused member, and a listed server that is none, must not fail a first sync, and only
the first store may wait for the latter.
"""

# /// cases
# default = { duration_s = 15 }
# silent = { duration_s = 6 }
# test_restore = { duration_s = 15 }
# ///

import signal
import socket
import sys
from pathlib import Path

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError

THREAD, STORE_COUNT = "web/task", 16


def sync_beside_silent_server(cluster):
    variables = {"XDG_CONFIG_HOME": str(ROOT / "config")}
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        variables["CDG_SERVER"] = f"{cluster.variables['CDG_SERVER']},{address}"
        results = [cluster.read_messages(THREAD, variables=variables) for _ in range(3)]
    markers = list(Path(ROOT, "config/cdg/silent-servers").iterdir())
    return ([[]] * 3, 1), (results, len(markers))


def compute_results():
    cluster, backup = Cluster(), ROOT / "backup"
    if "silent" in sys.argv:
        return sync_beside_silent_server(cluster)
    cluster.run_command("backup", backup)
    is_test_restore = "test_restore" in sys.argv
    paused_nodes = [] if is_test_restore else list(cluster.nodes.values())
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    options = ["--backup", backup, "--previous-dir", cluster.directory]
    restored = Cluster("restored", restore_options=options)
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    used, unused = (cluster, restored) if is_test_restore else (restored, cluster)
    if IS_CONTROL:
        unused.kill_nodes()
    variables = {
        "CDG_SERVER": ",".join([*cluster.addresses.values(), *restored.addresses.values()])
    }
    refusal_count = 0
    for index in range(STORE_COUNT):
        with used.open_replica(THREAD, f"store-{index}", variables=variables) as replica:
            replica.call_method("append_message", role="user", text=f"text {index}")
            try:
                replica.call_method("sync", timeout_ms=60000)
            except RpcError as error:
                refusal_count += "syncs with neither" in str(error)
    unused.kill_nodes()
    for index in range(refusal_count):
        used.read_messages(THREAD, f"store-{index}", variables)
    expected = 0 if IS_CONTROL else STORE_COUNT, STORE_COUNT
    return expected, (refusal_count, len(used.read_messages(THREAD, "reader")))


run_comparison(compute_results)
