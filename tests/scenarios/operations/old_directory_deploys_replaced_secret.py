"""A command with a cluster directory from before a rotation must fail, or write files that work.

--control takes the backup of the cluster directory after the rotation.
"""

# /// cases
# rotate_secret = { duration_s = 35, failure = 'got status 0, and ready: False' }
# add_node = { duration_s = 35, failure = 'got status 0, and ready: False' }
# ///

import shutil
import sys

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.certificates import restart_in_turn
from support.local_cluster import Cluster, allocate_address
from support.operations import request_http
from support.releases import stop_nodes


def check_command():
    cluster, backup = Cluster(), ROOT / "directory-backup"

    def copy_directory():
        shutil.copytree(cluster.directory, backup, ignore=shutil.ignore_patterns("node-*"))

    if not IS_CONTROL:
        copy_directory()
    for options in ([], ["--finish"]):
        cluster.run_command(
            "cluster", "rotate-secret", "--cluster-dir", cluster.directory, *options
        )
        restart_in_turn(cluster)
    cluster.require_health()
    if IS_CONTROL:
        copy_directory()
    node_id = 4 if "add_node" in sys.argv else 1
    address = cluster.addresses.setdefault(node_id, allocate_address())
    command = ["add-node", address] if node_id == 4 else ["rotate-secret"]
    result = cluster.run_command("cluster", *command, "--cluster-dir", backup, check=False)
    if result.returncode != 0:
        return not IS_CONTROL, "a refusal, or a node that becomes ready", result.stderr
    if node_id == 4:
        shutil.move(backup / "node-4", cluster.directory)
    else:
        shutil.copy(backup / "secret.toml", cluster.directory / "node-1")
        stop_nodes(cluster, 1)
    cluster.start_nodes(node_id)
    is_ready = wait_until(lambda: request_http(cluster, node_id, "/readyz")[0] == 200, 25)
    return is_ready, "a refusal, or a node that becomes ready", f"status 0, and ready: {is_ready}"


run_check(check_command)
