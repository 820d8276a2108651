"""A replaced cluster secret grants nothing, although a `secret.toml` from step 1 still exists.

The operator finishes a rotation. No node may then accept the secret of a cluster directory from
before it. The control uses the `secret.toml` of step 3.

pod: the mounted secret is rolled back to that of step 1, and the pods restart in turn.
add_node: a node is added with a backup of the cluster directory from between steps 1 and 3.
"""

# /// cases
# pod = { duration_s = 30, needs = ["setpriv"] }
# add_node = { duration_s = 20 }
# ///

import shutil
import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.certificates import restart_in_turn
from support.local_cluster import Cluster, allocate_address
from support.stateful_set import StatefulSet

IS_POD = "pod" in sys.argv


def copy_directory(cluster, name):
    return shutil.copytree(cluster.directory, ROOT / name, ignore=shutil.ignore_patterns("node-*"))


def restart_pods(cluster):
    cluster.replace_secret()
    for pod in cluster.pods:
        pod.stop_process()
        pod.start_process()
        assert wait_until(pod.is_ready, 40), f"{pod.name} is not ready"


def obtain_admin_token(cluster, directory, address):
    """Return whether `directory` yields a token with which the cluster lists its tokens."""
    options = ["--cluster-dir", directory, "--server", address, "--timeout=5s"]
    print(cluster.run_command("cluster", "rotate-admin-token", *options, check=False).stderr)
    token = (directory / "admin.token").read_text().strip()
    result = cluster.run_command("token", "list", variables={"CDG_TOKEN": token}, check=False)
    return token != cluster.variables["CDG_TOKEN"] and result.returncode == 0


def compute_results():
    cluster = StatefulSet() if IS_POD else Cluster()
    original, copies = copy_directory(cluster, "original"), []
    for options in ([], ["--finish"]):
        cluster.run_command(
            "cluster", "rotate-secret", "--cluster-dir", cluster.directory, *options
        )
        copies.append(copy_directory(cluster, f"copy-{len(copies)}"))
        restart_pods(cluster) if IS_POD else restart_in_turn(cluster)
        cluster.require_health()
    address = cluster.variables["CDG_SERVER"].split(",")[0]
    assert not obtain_admin_token(cluster, original, address), "the rotation has no effect"
    directory = copies[IS_CONTROL]
    if IS_POD:
        shutil.copy(directory / "secret.toml", cluster.directory)
        restart_pods(cluster)
    else:
        address = cluster.addresses[4] = allocate_address()
        options = [address, "--cluster-dir", directory]
        if cluster.run_command("cluster", "add-node", *options, check=IS_CONTROL).returncode:
            return "a refusal", "a refusal"
        shutil.move(directory / "node-4", cluster.directory)
        cluster.start_nodes(4)
    cluster.require_health()
    if not IS_POD:
        options = ["--cluster-dir", original, "--server", address]
        result = cluster.run_command("cluster", "rotate-secret", *options, check=False)
        return {"is_accepted": False}, {"is_accepted": result.returncode == 0}
    has_admin_token = obtain_admin_token(cluster, original, address)
    return {"has_admin_token": False}, {"has_admin_token": has_admin_token}


run_comparison(compute_results)
