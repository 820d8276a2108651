"""A restore drill at a listed address must not fail a sync with the real cluster.

The token is newer than the drill's backup. The client dials a random server first, so it syncs 40
times. --control runs the drill at an address that the client does not list. Without `drill`,
the operator omits --drill. That is the twin of `known_store_stays_with_old_cluster new_token`, so
every sync must name both clusters, and succeed once the test restore has stopped.
"""

# /// cases
# default = { duration_s = 6 }
# drill = { duration_s = 6 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

THREAD = "web/task"


def compute_results():
    cluster = Cluster(node_count=1)
    cluster.write_messages(THREAD, ["first"], "alice")
    cluster.run_command("backup", ROOT / "backup")
    variables = cluster.variables | cluster.create_token("alice", "web=write")
    options = ["--backup", ROOT / "backup", "--previous-dir", cluster.directory]
    options += ["--drill"] * ("drill" in sys.argv)
    drill = Cluster("drill", node_count=1, restore_options=options)
    if not IS_CONTROL:
        variables["CDG_SERVER"] += f",{drill.addresses[1]}"
    results = {str(cluster.read_messages(THREAD, "alice", variables)) for _ in range(40)}
    if IS_CONTROL or "drill" in sys.argv:
        return {str(["first"])}, results
    conflict = f"{drill.addresses[1]} belongs to a restore of the cluster at {cluster.addresses[1]}"
    drill.kill_nodes()
    return ([True], ["first"]), (
        [conflict in result for result in results],
        cluster.read_messages(THREAD, "alice", variables),
    )


run_comparison(compute_results)
