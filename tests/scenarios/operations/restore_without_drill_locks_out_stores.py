"""A restore beside a running cluster must not lock stores out of that cluster by default.

The operator tests a backup on another address, checks it from a laptop's store, and stops it. The
control passes `--drill`.
"""

# /// cases
# default = { duration_s = 15, failure = 'got .*belongs to a cluster that a restore has replaced' }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError


def compute_results():
    cluster = Cluster(shard_count=2)
    cluster.write_messages("web/task", ["first"], "laptop")
    cluster.run_command("backup", ROOT / "backup")
    options = ["--backup", ROOT / "backup", "--previous-dir", cluster.directory]
    test = Cluster("test", node_count=1, restore_options=options + ["--drill"] * IS_CONTROL)
    test.read_messages("web/task", "laptop")
    test.run_command("backup", ROOT / "backup", check=False)
    test.kill_nodes()

    result = cluster.read_messages("web/task", "laptop")
    backup = cluster.run_command("backup", ROOT / "backup", check=False)
    actual = {"sync": str(result) if isinstance(result, RpcError) else "", "backup": backup.stderr}
    return {"sync": "", "backup": ""}, actual


run_comparison(compute_results)
