"""After a machine is removed and all four steps of the rotation are run, its directory must give
no access.

Node 4 dies during an earlier rotation, so `--finish` refuses. The operator removes it and runs
the rotation from step 1. The removed machine then starts again. It can verify a new token only
if the members accept its secret. --control: node 4 dies before the earlier rotation begins.
"""

import shutil
import subprocess

from support import local_cluster
from support.case import IS_CONTROL, ROOT, run_comparison
from support.certificates import restart_in_turn
from support.local_cluster import Cluster
from support.releases import stop_nodes


def measure():
    cluster = Cluster(node_count=4)

    def rotate_secret(*options, check=True):
        return cluster.run_command(
            "cluster", "rotate-secret", "--cluster-dir", cluster.directory, *options, check=check
        )

    machine = ROOT / "machine-4"
    if IS_CONTROL:
        stop_nodes(cluster, 4)
        shutil.move(cluster.directory / "node-4", machine)
    else:
        rotate_secret()
        restart_in_turn(cluster)
        cluster.kill_nodes(4)
        shutil.move(cluster.directory / "node-4", machine)
        assert rotate_secret("--finish", "--timeout", "3s", check=False).returncode, (
            "--finish ignores the dead member"
        )
    cluster.run_command("cluster", "remove-node", 4, "--cluster-dir", cluster.directory)
    cluster.variables["CDG_SERVER"] = ",".join(
        cluster.addresses[node_id] for node_id in cluster.nodes
    )
    for options in ([], ["--finish"]):
        result = rotate_secret(*options, check=False)
        print(result.stdout.strip()[-60:], result.stderr.strip())
        if result.returncode:
            assert not IS_CONTROL and not options, result.stderr
            return "a refusal or a new secret", "a refusal or a new secret"
        restart_in_turn(cluster)
    token = cluster.create_token("alice", "web=read")
    local_cluster.start_process(
        ["serve", "--config", machine / "cdg.toml"], stderr=subprocess.DEVNULL
    )
    result = cluster.run_command(
        "cluster",
        "status",
        "--timeout",
        "15s",
        variables=token | {"CDG_SERVER": cluster.addresses[4]},
        check=False,
    )
    expected = "the removed machine cannot read the token shard"
    return (
        expected,
        expected
        if result.returncode
        else "the removed machine reads the token shard with its secret",
    )


run_comparison(measure)
