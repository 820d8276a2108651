"""A node must stop archiving into a bucket that loses objects, and report them as missing.

During the first pass, an expiration rule of the bucket deletes each object after one second. The
nodes get 10 s after the first loss. The control has no such rule.
"""

# /// cases
# default = { duration_s = 45 }
# ///

import threading
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import sum_metric

THREAD_COUNT = 120
PUT_DURATION_S = 1


def compute_results():
    storage, cluster = ObjectStorage("archive"), Cluster(node_count=1, shard_count=2)
    for index in range(THREAD_COUNT):
        cluster.write_messages(f"web/{index}", [generate_hex_text(20_000)])
    time.sleep(2)
    loss_times = []

    def expire_object(key):
        if storage.buckets["archive"].pop(key, None):
            loss_times.append(time.monotonic())

    def intercept_request(method, _, key):
        if method == "PUT":
            time.sleep(PUT_DURATION_S)
            if not IS_CONTROL:
                threading.Timer(1, expire_object, [key]).start()

    storage.intercept_request = intercept_request
    write_archive_settings(cluster, storage.format_settings("archive"))
    time.sleep(20)
    missing_count = sum_metric(cluster, "cdg_archive_missing_objects")
    print(f"after 20 s: {len(loss_times)} lost objects, and missing_objects is {missing_count}")
    wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == THREAD_COUNT, 40, 1)
    time.sleep(2)
    late_count = sum(loss_time > loss_times[0] + 10 for loss_time in loss_times)
    return "0 threads archived and lost later", f"{late_count} threads archived and lost later"


run_comparison(compute_results)
