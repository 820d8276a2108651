"""`cdg cluster add-node ADDRESS` must write the lost files of a witness again.

That is step 1 of "Replace a disk or a machine". In the control, a node with replicas is lost.
"""

# /// cases
# default = { duration_s = 8, failure = 'got .*cannot change between a node with replicas' }
# ///

import shutil

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster


def compute_results():
    cluster, node_id = Cluster(), 3 if IS_CONTROL else 4
    cluster.add_witness()
    cluster.kill_nodes(node_id)
    shutil.rmtree(cluster.directory / f"node-{node_id}")
    arguments = [cluster.addresses[node_id], "--cluster-dir", cluster.directory]
    result = cluster.run_command("cluster", "add-node", *arguments, check=False)
    has_files = (cluster.directory / f"node-{node_id}/cdg.toml").exists()
    return "the files are written", "the files are written" if has_files else result.stderr


run_comparison(compute_results)
