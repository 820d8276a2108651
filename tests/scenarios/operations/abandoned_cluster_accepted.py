"""No abandoned history is taken for the current one.

Two of three machines are unreachable (here: paused), so the operator restores on the third and
two new ones. Clients keep their CDG_SERVER, whose third address still works. Later the two
machines return. --control destroys them instead.

sync: a store that has synced with the restored cluster must not get an acknowledgement from the
abandoned one. backup: a backup directory that holds the restored cluster must not be pruned for
the abandoned one.
"""

import signal
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster, RpcError, allocate_address
from support.releases import stop_nodes


def measure():
    cluster, backup = Cluster(), ROOT / "backup"
    variables = cluster.create_token("alice", "web=write")
    cluster.write_messages("web/task", ["before the backup"])
    cluster.run_command("backup", backup)
    for node_id in [1, 2]:
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
    stop_nodes(cluster, 3)
    addresses = [cluster.addresses[3], allocate_address(), allocate_address()]
    restored = Cluster(
        "restored",
        addresses=addresses,
        restore_options=["--backup", backup, "--previous-dir", cluster.directory],
    )
    acknowledged = ["before the backup"]

    def write_message(text):
        with cluster.open_replica("web/task", "store", variables) as replica:
            replica.call_method("append_message", role="user", text=text)
            try:
                replica.call_method("sync", timeout_ms=10000)
                acknowledged.append(text)
            except RpcError as error:
                print(f"{text}: {error}")

    write_message("after the restore")
    assert "after the restore" in acknowledged
    restored.run_command("backup", backup)
    for node_id in [1, 2]:
        cluster.nodes[node_id].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    time.sleep(5)
    if sys.argv[1] == "backup":
        result = cluster.run_command(
            "backup",
            backup,
            "--keep",
            1,
            "--server",
            f"{cluster.addresses[1]},{cluster.addresses[2]}",
            "--timeout",
            "3s",
            check=False,
        )
        print(f"cdg backup: exit {result.returncode}: {result.stdout}{result.stderr}")
        restored = restored.restore_backup("restored-again", backup)
    else:
        for index in range(8):
            write_message(f"after the return {index}")
            if set(acknowledged) - set(restored.read_messages("web/task")):
                break
    return {"missing": []}, {
        "missing": sorted(set(acknowledged) - set(restored.read_messages("web/task")))
    }


run_comparison(measure)
