"""A bucket at its quota must lose the objects of deleted threads, so that archiving resumes.

The bucket refuses a PUT while it has four objects. The control has no quota.
"""

# /// cases
# default = { duration_s = 40 }
# ///

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import sum_metric

QUOTA_OBJECT_COUNT = 4


def compute_results():
    storage, cluster = ObjectStorage("archive"), Cluster(node_count=1, shard_count=2)
    objects = storage.buckets["archive"]

    def intercept_request(method, *_):
        is_full = len(objects) >= QUOTA_OBJECT_COUNT and not IS_CONTROL
        return 403 if method == "PUT" and is_full else None

    storage.intercept_request = intercept_request
    write_archive_settings(cluster, storage.format_settings("archive", deletion_delay_seconds=1))
    old_threads = [f"web/old-{index}" for index in range(QUOTA_OBJECT_COUNT)]
    for thread in old_threads:
        cluster.write_messages(thread, [generate_hex_text(20_000)])
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == QUOTA_OBJECT_COUNT)
    old_keys = set(objects)
    cluster.write_messages("web/new", [generate_hex_text(20_000)])
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_errors_total") or len(objects) > 4)

    for thread in old_threads:
        cluster.run_command("threads", "delete", thread, "--yes")
    wait_until(lambda: len(objects) == 1 and not old_keys & set(objects), 30)
    actual = {"unused": len(old_keys & set(objects)), "new": len(set(objects) - old_keys)}
    return {"unused": 0, "new": 1}, actual


run_comparison(compute_results)
