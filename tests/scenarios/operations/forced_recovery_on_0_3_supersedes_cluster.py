"""After a forced recovery on nodes of 0.3 and their upgrade, backups and stores must still work.

A workstation with 0.3.1 makes the restore, and the nodes still run 0.3.
--control runs the current release on the nodes.
"""

# /// cases
# default = { duration_s = 25, needs = ["0.3", "0.3.1"] }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.releases import select_release, upgrade_cluster

NODE_RELEASE, WORKSTATION_RELEASE = ("current", "current") if IS_CONTROL else ("0.3", "0.3.1")


def compute_results():
    select_release(NODE_RELEASE)
    cluster = Cluster()
    select_release(WORKSTATION_RELEASE)
    cluster.run_command("backup", ROOT / "backup")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    upgrade_cluster(cluster, NODE_RELEASE)
    select_release(WORKSTATION_RELEASE)
    cluster.write_messages("web/thread", ["first"], "store")
    cluster.run_command("backup", ROOT / "backup")
    cluster.kill_nodes()
    select_release(NODE_RELEASE)
    cluster.start_nodes(1, 2)
    select_release(WORKSTATION_RELEASE)
    time.sleep(3)
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")
    cluster.start_nodes(3)
    upgrade_cluster(cluster)
    assert cluster.read_messages("web/thread") == ["first"], "the recovery failed"
    error = cluster.run_command("backup", ROOT / "backup", check=False).stderr
    return ("", ["first"]), (error, cluster.read_messages("web/thread", "store"))


run_comparison(compute_results)
