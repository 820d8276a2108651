"""`add-node` of a spare machine that still runs a restore drill must not stop the whole cluster.

The documented order is `add-node` first, and then the deployment. --control stops the drill first.
"""

# /// cases
# default = { duration_s = 8 }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.releases import stop_nodes


def compute_results():
    cluster = Cluster()
    cluster.run_command("backup", ROOT / "backup")
    options = ["--backup", ROOT / "backup", "--previous-dir", cluster.directory]
    drill = Cluster("drill", node_count=1, restore_options=options)
    if IS_CONTROL:
        stop_nodes(drill)
    arguments = ("add-node", drill.addresses[1], "--cluster-dir", cluster.directory)
    cluster.run_command("cluster", *arguments, check=False)
    time.sleep(5)
    return [1, 2, 3], [node_id for node_id, node in cluster.nodes.items() if node.poll() is None]


run_comparison(compute_results)
