"""The guide's move to another bucket must lose no thread, also while a pass is running.

The operator sets a huge `idle_seconds`, waits until the nodes have loaded it, copies the objects,
changes the bucket, and later deletes the old one. The control starts after the pass has ended.
"""

# /// cases
# default = { duration_s = 60 }
# ///

import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import is_thread_readable, restart_cluster, sum_metric

THREAD_COUNT = 60
PUT_DURATION_S = 2


def compute_results():
    storage, cluster = ObjectStorage("old", "new"), Cluster()
    texts = {f"web/{index}": generate_hex_text(30_000) for index in range(THREAD_COUNT)}
    for thread, text in texts.items():
        cluster.write_messages(thread, [text])
    time.sleep(2)
    storage.intercept_request = lambda method, *_: time.sleep(PUT_DURATION_S * (method == "PUT"))
    write_archive_settings(cluster, storage.format_settings("old"))
    start_count = THREAD_COUNT if IS_CONTROL else 1
    assert wait_until(lambda: len(storage.buckets["old"]) >= start_count, 90)

    write_archive_settings(cluster, storage.format_settings("old", idle_seconds=10**9))
    time.sleep(PUT_DURATION_S + 3)  # The nodes reload the file, and running requests end.
    storage.buckets["new"].update(storage.buckets["old"])
    write_archive_settings(cluster, storage.format_settings("new", idle_seconds=10**9))
    time.sleep(15)
    print("objects:", {name: len(objects) for name, objects in storage.buckets.items()})
    print("missing_objects:", sum_metric(cluster, "cdg_archive_missing_objects"))
    del storage.buckets["old"]
    restart_cluster(cluster)
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(lambda name: is_thread_readable(cluster, name, [texts[name]]), texts)
    return "0 lost threads", f"{list(results).count(False)} lost threads"


run_comparison(compute_results)
