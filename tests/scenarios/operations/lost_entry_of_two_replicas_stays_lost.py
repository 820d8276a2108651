"""Two replicas must restore a lost log entry of which each has one half.

Each writer uploads one message, and a restore discards it. A third replica has downloaded both, and
uploads them as one entry, which the bucket then loses. Only with --control does it sync again.
"""

# /// cases
# default = { duration_s = 30 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import Bucket, wait_for_objects
from support.operations import restart_cluster, sum_metric
from support.replicas import RpcError

THREAD = "shop/task"
WRITERS = ("first", "second")


def compute_results():
    bucket, cluster = Bucket(), Cluster(node_count=1, shard_count=1)
    cluster.run_command("backup", ROOT / "backup")
    for index, writer in enumerate(WRITERS, 1):
        cluster.write_messages(THREAD, [generate_hex_text(30_000)], writer)
        assert len(cluster.read_messages(THREAD, "reader")) == index
        cluster = cluster.restore_backup(f"cluster-{index}", ROOT / "backup")
    assert len(cluster.read_messages(THREAD, "reader")) == len(WRITERS)
    bucket.write_settings(cluster)
    wait_for_objects(cluster, 1)
    bucket.objects.clear()
    restart_cluster(cluster)
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_missing_objects") == 1)
    for store in ("reader",) * IS_CONTROL + WRITERS:
        print(store, str(cluster.read_messages(THREAD, store))[:200])
    result = cluster.read_messages(THREAD)
    return "2 messages", str(result) if isinstance(result, RpcError) else f"{len(result)} messages"


run_comparison(compute_results)
