"""After a forced recovery from an old disk, a replica that has a thread must make it whole again.

The disk is older than `deletion_delay_seconds`, and a redaction has since replaced the thread's
object. In the control the delay has not passed.
"""

# /// cases
# default = { duration_s = 45 }
# ///

import shutil
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import sum_metric
from support.releases import stop_nodes
from support.replicas import RpcError

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    storage, cluster = ObjectStorage("archive"), Cluster(shard_count=2)
    objects, disk = storage.buckets["archive"], cluster.directory / "node-3/data"
    cluster.write_messages("web/task", [SECRET, generate_hex_text(30_000)], "laptop")
    delay_s = 3600 if IS_CONTROL else 1
    write_archive_settings(
        cluster, storage.format_settings("archive", deletion_delay_seconds=delay_s)
    )
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == 1)
    [old_key] = objects
    stop_nodes(cluster, 3)
    old_disk = shutil.copytree(disk, ROOT / "old-disk")
    cluster.start_nodes(3)
    cluster.require_health()
    cluster.run_command("redact", "--store", ROOT / "laptop", "--thread-only", "--text", SECRET)
    assert wait_until(lambda: old_key not in objects, 15) or IS_CONTROL

    stop_nodes(cluster)
    for directory in (disk, cluster.directory / "node-2/data"):
        shutil.rmtree(directory)
    old_disk.rename(disk)
    cluster.start_nodes(2, 3)
    cluster.variables["CDG_SERVER"] = f"{cluster.addresses[2]},{cluster.addresses[3]}"
    time.sleep(3)  # The dead node counts as silent.
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")
    shutil.rmtree(cluster.directory / "node-1/data")
    cluster.start_nodes(1)
    cluster.require_health()
    print("the laptop's sync:", str(cluster.read_messages("web/task", "laptop"))[:200])
    result = cluster.read_messages("web/task")
    return "2 messages", str(result) if isinstance(result, RpcError) else f"{len(result)} messages"


run_comparison(compute_results)
