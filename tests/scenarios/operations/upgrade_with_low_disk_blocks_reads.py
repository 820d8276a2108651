"""With low disk space, acknowledged threads must stay readable after the upgrade from 0.1.

Release 0.1 has no disk reserve, and serves the thread. The upgraded nodes have less free space than
their reserve, but many times the size of their data. --control frees more than the reserve.

full: the thread is so large that less than half of the reserve is free.
"""

# /// cases
# default = { duration_s = 40, needs = ["0.1"] }
# full = { duration_s = 40, needs = ["0.1"] }
# ///

import os
import shutil
import subprocess
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository
from support.releases import select_release, stop_nodes

DISK_MIB, FREE_MIB = 100, 60 if IS_CONTROL else 17


def compute_results():
    select_release("0.1")
    cluster = Cluster()
    stop_nodes(cluster)
    for node_id in cluster.addresses:
        disk = cluster.directory / f"node-{node_id}/data"
        initial_data = disk.rename(f"{disk}.initial")
        disk.mkdir()
        options = f"size={DISK_MIB}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)
        shutil.copytree(initial_data, disk, dirs_exist_ok=True)
        (disk / "other-data").write_bytes(bytes(shutil.disk_usage(disk).free - (FREE_MIB << 20)))
    cluster.start_nodes(*cluster.addresses)
    files = {
        f"{index}.txt": os.urandom(400_000).hex() for index in range(18 * ("full" in sys.argv))
    }
    checkout = create_repository("owner", {"a.txt": "one\n"} | files)
    cluster.run_command("init", "--thread", "web/task", cwd=checkout)
    cluster.run_command("sync", cwd=checkout)
    cluster.run_command("clone", "web/task", ROOT / "before")
    stop_nodes(cluster)
    select_release("current")
    cluster.start_nodes(*cluster.addresses)
    time.sleep(5)
    result = cluster.run_command("clone", "web/task", ROOT / "after", "--timeout", 30, check=False)
    print([node["conditions"] for node in cluster.get_status()["nodes"]])
    return "", result.stderr.strip() if result.returncode else ""


run_comparison(compute_results)
