"""The guide's check of a move to another bucket must report a copy that lacks a thread.

The operator deletes the old bucket if `cdg_archive_missing_objects` stays 0 for 30 s.
In the control the copy lacks the object, and nothing else happens, which the nodes report.

truncated: the copy has only the first half of the object.
throttled: the copy lacks the object, and the new bucket answers 503 for the first 10 s.
restart: the copy lacks the object, and the node gets the settings at a restart, as a pod does.
"""

# /// cases
# truncated = { duration_s = 50 }
# throttled = { duration_s = 50 }
# restart = { duration_s = 50 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, wait_for_objects, write_archive_settings
from support.operations import is_thread_readable, restart_cluster, sum_metric
from support.releases import stop_nodes

FAULT = None if IS_CONTROL else sys.argv[1]


def compute_results():
    storage, cluster = ObjectStorage("old", "new"), Cluster(node_count=1, shard_count=2)
    texts = [generate_hex_text(30_000)]
    cluster.write_messages("web/task", texts)
    time.sleep(15)  # The search index has the thread, so it does not read the object.
    write_archive_settings(cluster, storage.format_settings("old"))
    wait_for_objects(cluster, 1)
    write_archive_settings(cluster, storage.format_settings("old", idle_seconds=1_000_000_000))
    time.sleep(3)
    if FAULT == "truncated":
        [(key, content)] = storage.buckets["old"].items()
        storage.buckets["new"][key] = content[: len(content) // 2]
    elif FAULT == "throttled":
        end_time = time.monotonic() + 10
        storage.intercept_request = lambda *_: 503 if time.monotonic() < end_time else None
    elif FAULT == "restart":
        stop_nodes(cluster)
    write_archive_settings(cluster, storage.format_settings("new", idle_seconds=604800))
    if FAULT == "restart":
        cluster.start_nodes(1)
        cluster.require_health()

    if wait_until(lambda: sum_metric(cluster, "cdg_archive_missing_objects") > 0, 30, 0.5):
        storage.buckets["new"].update(storage.buckets["old"])
    storage.buckets["old"].clear()
    restart_cluster(cluster)
    return "readable", "readable" if is_thread_readable(cluster, "web/task", texts) else "lost"


run_comparison(compute_results)
