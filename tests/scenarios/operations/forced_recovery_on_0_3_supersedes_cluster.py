"""After a forced recovery on nodes of 0.3, backups and upgraded clients must still work.

The upgraded workstation makes the restore, and the nodes still run 0.3.
--control runs the current release on the nodes.
"""

# /// cases
# default = { duration_s = 25, needs = ["0.3"] }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.releases import select_release, upgrade_cluster

NODE_RELEASE = "current" if IS_CONTROL else "0.3"


def compute_results():
    select_release(NODE_RELEASE)
    cluster = Cluster()
    select_release("current")
    cluster.run_command("backup", ROOT / "backup")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    upgrade_cluster(cluster, NODE_RELEASE)
    select_release("current")
    cluster.write_messages("web/thread", ["first"], "store")
    cluster.run_command("backup", ROOT / "backup")
    cluster.kill_nodes()
    select_release(NODE_RELEASE)
    cluster.start_nodes(1, 2)
    select_release("current")
    time.sleep(3)
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")
    assert cluster.read_messages("web/thread") == ["first"], "the recovery failed"
    error = cluster.run_command("backup", ROOT / "backup", check=False).stderr
    return ("", ["first"]), (error, cluster.read_messages("web/thread", "store"))


run_comparison(compute_results)
