"""A second cluster from the same secret must not delete the archived objects of the first.

The same manifests are installed elsewhere, and bootstrapped. Here the two clusters share their
addresses, so the first is stopped meanwhile. In the control the second has a secret of its own.
"""

# /// cases
# default = { duration_s = 30 }
# ///

import shutil
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.cluster_commands import start_process
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import is_thread_readable, sum_metric

NODE_NAMES = ["node-1", "node-2", "node-3"]


def start_on_empty_volumes(cluster):
    """Return whether the bootstrap has succeeded."""
    secret = shutil.copytree(cluster.directory, ROOT / "secret", ignore=lambda *_: NODE_NAMES)
    for node_id, address in cluster.addresses.items():
        cluster.nodes[node_id] = start_process(
            [
                "serve",
                "--cluster-dir",
                secret,
                "--node-dir",
                ROOT / f"volume-{node_id}",
                "--address",
                address,
            ],
            stderr=(ROOT / f"volume-{node_id}.log").open("a"),
        )
    assert wait_until((ROOT / "volume-1/archive.toml").exists)
    command = ["cluster", "bootstrap", "--node-dir", ROOT / "volume-1"]
    return cluster.run_command(*command, check=False).returncode == 0


def compute_results():
    storage, first, text = (
        ObjectStorage("archive"),
        Cluster(shard_count=2),
        generate_hex_text(30_000),
    )
    settings = storage.format_settings("archive", deletion_delay_seconds=1)
    first.write_messages("web/task", [text])
    write_archive_settings(first, settings)
    assert wait_until(lambda: sum_metric(first, "cdg_archive_objects") == 1)

    second = Cluster("second", shard_count=2) if IS_CONTROL else first
    write_archive_settings(second, settings)
    first.kill_nodes()
    second.kill_nodes()
    if start_on_empty_volumes(second):
        second.require_health()
        time.sleep(12)
    second.kill_nodes()

    first.start_nodes(1, 2, 3)
    first.require_health()
    print("objects:", len(storage.buckets["archive"]))
    return "readable", "readable" if is_thread_readable(first, "web/task", [text]) else "lost"


run_comparison(compute_results)
