"""No node may give up its threads for a bucket that the other nodes do not use.

default: one node's `archive.toml` names another bucket from the start, and is then corrected.
added_node: the operator moves to another bucket by changing the file on every node, as the guide
says, and then adds a node, to which `add-node` gives the cluster directory's earlier file.

In the control all files name one bucket.
"""

# /// cases
# default = { duration_s = 25 }
# added_node = { duration_s = 35 }
# ///

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import (
    add_node,
    is_thread_readable,
    read_metrics,
    restart_cluster,
    sum_metric,
)


def compute_results():
    storage, cluster, texts = ObjectStorage("right", "wrong"), Cluster(shard_count=12), {}
    settings = storage.format_settings("right")

    def write_threads(prefix):
        for index in range(48):
            texts[f"web/{prefix}-{index}"] = text = generate_hex_text(20_000)
            cluster.write_messages(f"web/{prefix}-{index}", [text])
        wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == len(texts), 15, 0.5)

    if "added_node" in sys.argv:
        write_archive_settings(cluster, storage.format_settings("wrong"))
        write_threads("early")
        paused_settings = storage.format_settings("wrong", idle_seconds=10**9)
        write_archive_settings(cluster, paused_settings, [1, 2, 3])
        time.sleep(3)
        storage.buckets["right"].update(storage.buckets["wrong"])
        write_archive_settings(cluster, settings, None if IS_CONTROL else [1, 2, 3])
        node_id = add_node(cluster)
        assert wait_until(lambda: read_metrics(cluster, node_id).get("cdg_led_shards"), 60, 0.5)
        cluster.require_health()
    else:
        write_archive_settings(cluster, settings, [1, 2])
        write_archive_settings(
            cluster, settings if IS_CONTROL else storage.format_settings("wrong"), [3]
        )
    write_threads("late")
    print("errors_total:", sum_metric(cluster, "cdg_archive_errors_total"))
    print("missing_objects:", sum_metric(cluster, "cdg_archive_missing_objects"))

    write_archive_settings(cluster, settings)
    restart_cluster(cluster)
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(lambda name: is_thread_readable(cluster, name, [texts[name]]), texts)
    return "0 unreadable threads", f"{list(results).count(False)} unreadable threads"


run_comparison(compute_results)
