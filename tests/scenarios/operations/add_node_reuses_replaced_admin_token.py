"""A replaced administrator token stays invalid after "Replace a disk or a machine", whose
`add-node` "writes them again".

The node directories were copied to their machines, as with scp. --control moves them instead.
"""

import json
import re
import shutil
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.releases import stop_nodes


def measure():
    workstation = Cluster("production")
    stop_nodes(workstation)
    time.sleep(1)
    cluster, cluster_directory = workstation, workstation.directory
    cluster.directory = ROOT / "machines"
    cluster.directory.mkdir()

    def deploy_node(node_id):
        (shutil.move if IS_CONTROL else shutil.copytree)(
            cluster_directory / f"node-{node_id}", cluster.directory / f"node-{node_id}"
        )
        cluster.start_nodes(node_id)

    for node_id in cluster.addresses:
        deploy_node(node_id)
    cluster.require_health()
    old_variables = {
        "CDG_TOKEN": cluster.variables["CDG_TOKEN"],
        "CDG_SERVER": cluster.addresses[2],
    }
    record = json.loads(
        cluster.run_command(
            "token", "create", "--json", "--user", "admin", "--role", "*=admin"
        ).stdout
    )
    (cluster_directory / "admin.token").write_text(record["token"] + "\n")
    cluster.variables["CDG_TOKEN"] = record["token"]
    for node_id in cluster.addresses:
        path = cluster.directory / f"node-{node_id}/cdg.toml"
        path.write_text(
            re.sub(
                r'admin_token_hash = "\w+"',
                f'admin_token_hash = "{record["hash"]}"',
                path.read_text(),
            )
        )
        stop_nodes(cluster, node_id)
        cluster.start_nodes(node_id)
        cluster.require_health()

    def is_old_token_accepted():
        return (
            cluster.run_command(
                "cluster", "status", check=False, variables=old_variables
            ).returncode
            == 0
        )

    assert wait_until(lambda: not is_old_token_accepted(), 15), (
        "the old token works before the replacement of the machine"
    )
    cluster.kill_nodes(2)
    time.sleep(1)
    shutil.rmtree(cluster.directory / "node-2")
    result = cluster.run_command(
        "cluster", "add-node", cluster.addresses[2], "--cluster-dir", cluster_directory, check=False
    )
    print(result.stdout, result.stderr)
    if result.returncode == 0:
        deploy_node(2)
        cluster.require_health()
        time.sleep(6)
    return {"is_old_token_accepted": False}, {
        "is_old_token_accepted": result.returncode == 0 and is_old_token_accepted()
    }


run_comparison(measure)
