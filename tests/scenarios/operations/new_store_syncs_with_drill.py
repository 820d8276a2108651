"""A drill serves only the clients that ask for it, and has the backup's data for those.

A new store lists only the drill. --control runs no sync against the drill with that store.
"""

# /// cases
# default = { duration_s = 6 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError

THREAD = "web/task"


def compute_results():
    cluster = Cluster(node_count=1)
    cluster.write_messages(THREAD, ["first"], "alice")
    cluster.run_command("backup", ROOT / "backup")
    options = ["--backup", ROOT / "backup", "--previous-dir", cluster.directory, "--drill"]
    drill = Cluster("drill", restore_options=options)
    is_refused = IS_CONTROL
    variables = {"CDG_TOKEN": cluster.variables["CDG_TOKEN"], "CDG_SERVER": drill.addresses[1]}
    with cluster.open_replica(THREAD, "bob", variables) as replica:
        replica.call_method("append_message", role="user", text="second")
        try:
            IS_CONTROL or replica.call_method("sync", timeout_ms=2000)
        except RpcError as error:
            is_refused = "restore drill" in str(error)
    backup = drill.run_command("backup", ROOT / "backup", check=False)
    actual = {
        "is_refused": is_refused,
        "real": sorted(cluster.read_messages(THREAD, "bob")),
        "drill": drill.read_messages(THREAD, "tester"),
        "is_backup_refused": "belongs to cluster" in backup.stderr,
    }
    expected = {"is_refused": True, "real": ["first", "second"], "drill": ["first"]}
    return expected | {"is_backup_refused": True}, actual


run_comparison(compute_results)
