"""A backup of any size must be restorable under a shell's soft limit on open files, which `cdg
serve` raises by itself.

A restore keeps one descriptor for each 64 MiB of a node's data, so the usual soft limit of 1,024
ends it at about 64 GiB. This case scales both down: a soft limit of 12 and 320 MiB. The hard
limit is unchanged. --control uses 8 MiB.
"""

import base64
import os
import resource
import shutil

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

SOFT_LIMIT = 12


def lower_soft_limit():
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (SOFT_LIMIT, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    )


def measure():
    cluster = Cluster(node_count=1, shard_count=4)
    for index in range(8):
        cluster.write_messages(
            f"web/task-{index}",
            [base64.b64encode(os.urandom((1 if IS_CONTROL else 40) << 20)).decode()],
            "store",
        )
        shutil.rmtree(ROOT / "store")
    cluster.run_command("backup", ROOT / "backup")
    cluster.kill_nodes()
    arguments = [
        "--backup",
        ROOT / "backup",
        "--previous-dir",
        cluster.directory,
        "--output-dir",
        ROOT / "restored",
        "--node",
        cluster.addresses[1],
    ]
    result = cluster.run_command(
        "cluster", "restore", *arguments, check=False, preexec_fn=lower_soft_limit
    )
    return "exit 0", f"exit {result.returncode}" + (
        f": {result.stderr.strip()}" if result.returncode else ""
    )


run_comparison(measure)
