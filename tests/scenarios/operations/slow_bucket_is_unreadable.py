"""A thread that a node has archived over a slow link must be readable over that link.

`one_reader`: The link to the bucket has 6 Mbit/s, and one client downloads a thread of 11 MB.
`many_readers`: It has 100 Mbit/s, and 24 clients each download one such thread.
The bucket never pauses a transfer. --control has 24 Mbit/s for the one client, or only 4 clients.
"""

# /// cases
# many_readers = { duration_s = 100 }
# one_reader = { duration_s = 80 }
# ///

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.object_storage import Bucket, wait_for_objects
from support.operations import restart_cluster, sum_metric

TIMEOUT_MS = 60_000


def download_thread(cluster, thread):
    with cluster.open_replica(thread) as replica:
        result = replica.try_method("sync", timeout_ms=TIMEOUT_MS)
        replica.kill_process()
    return str(result) if isinstance(result, Exception) else None


def check_case():
    if sys.argv[1] == "one_reader":
        thread_count, bits_per_second = 1, 24e6 if IS_CONTROL else 6e6
    else:
        thread_count, bits_per_second = 4 if IS_CONTROL else 24, 100e6
    cluster, bucket = Cluster(node_count=1, shard_count=2), Bucket()
    threads = [f"shop/task-{index}" for index in range(thread_count)]
    for thread in threads:
        cluster.write_messages(thread, [generate_text(1 << 20) for _ in range(14)])
    bucket.bytes_per_second = bits_per_second / 8
    bucket.write_settings(cluster)
    wait_for_objects(cluster, thread_count, 90)
    assert sum_metric(cluster, "cdg_archive_errors_total") == 0, "an upload to the bucket failed"
    transfer_s = sum(map(len, bucket.objects.values())) * 8 / bits_per_second
    restart_cluster(cluster)
    start_time = time.monotonic()
    with ThreadPoolExecutor(thread_count) as pool:
        errors = list(filter(None, pool.map(lambda name: download_thread(cluster, name), threads)))
    return (
        not errors,
        f"{thread_count} downloads within {TIMEOUT_MS // 1000} s, which need {transfer_s:.0f} s",
        f"{len(errors)} failures after {time.monotonic() - start_time:.0f} s, with "
        f"{sum_metric(cluster, 'cdg_archive_read_bytes_total'):.0f} bytes read: {errors[:1]}",
    )


run_check(check_case)
