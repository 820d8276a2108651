"""A delegated token must sync with two healthy nodes while the third has a replaced cluster secret.

That node starts on a snapshot of its directory from before the rotation.
--control leaves it stopped.
"""

# /// cases
# default = { duration_s = 20 }
# ///

import shutil
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.certificates import restart_in_turn
from support.local_cluster import Cluster
from support.releases import stop_nodes

THREADS = [f"web/task-{index}" for index in range(12)]


def compare_messages():
    cluster = Cluster()
    user, node_directory = cluster.create_token("alice", "web=write"), cluster.directory / "node-1"
    for thread in THREADS:
        cluster.write_messages(thread, ["first"])
    stop_nodes(cluster, 1)
    shutil.copytree(node_directory, ROOT / "snapshot")
    cluster.start_nodes(1)
    cluster.require_health()
    for options in ([], ["--finish"]):
        cluster.run_command(
            "cluster", "rotate-secret", "--cluster-dir", cluster.directory, *options
        )
        restart_in_turn(cluster)
    cluster.require_health()
    tokens = [
        cluster.run_command("token", "delegate", "--thread", thread, variables=user).stdout.strip()
        for thread in THREADS
    ]
    stop_nodes(cluster, 1)
    shutil.rmtree(node_directory)
    shutil.copytree(ROOT / "snapshot", node_directory)
    if not IS_CONTROL:
        cluster.start_nodes(1)
    time.sleep(5)
    errors = {"user": [], "delegated": []}
    for thread, token in zip(THREADS, tokens, strict=True):
        for kind, variables in {"user": user, "delegated": {"CDG_TOKEN": token}}.items():
            if (texts := cluster.read_messages(thread, variables=variables)) != ["first"]:
                errors[kind].append(str(texts))
    return {"user": [], "delegated": []}, errors


run_comparison(compare_messages)
