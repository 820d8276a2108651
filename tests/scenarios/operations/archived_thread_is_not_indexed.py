"""A new prompt in an archived thread must become searchable about as fast as the thread downloads.

The thread has 88 MB, and the link to the bucket carries 100 Mbit/s, so its download takes 7 s. The
search gets 90 s. In the control the link has no limit.
"""

# /// cases
# default = { duration_s = 115, failure = 'got .not found', intermittent = true }
# ///

import json

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import restart_cluster, sum_metric

THREAD = "web/large"


def compute_results():
    storage, cluster = ObjectStorage("archive"), Cluster(node_count=1, shard_count=2)

    def is_indexed(word):
        return bool(json.loads(cluster.run_command("search", word, "--json").stdout)["prompts"])

    with cluster.open_replica(THREAD, "laptop") as replica:
        replica.call_method("append_message", role="user", text="first")
        for _ in range(80):
            replica.call_method("append_message", role="assistant", text=generate_hex_text(1 << 20))
            replica.call_method("sync")
    assert wait_until(lambda: is_indexed("first"), 60, 0.5)
    write_archive_settings(cluster, storage.format_settings("archive", idle_seconds=2))
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_bytes") >= 80 << 20, 60, 0.5)
    write_archive_settings(cluster, storage.format_settings("archive", idle_seconds=604800))
    restart_cluster(cluster)  # It stands for the idle week, which empties the node's caches.

    storage.bytes_per_second = None if IS_CONTROL else 100 * 125_000
    cluster.write_messages(THREAD, ["zeppelin"], "laptop")
    is_found = wait_until(lambda: is_indexed("zeppelin"), 90, 1)
    for name in ("cdg_index_failed_threads", "cdg_archive_errors_total"):
        print(name, sum_metric(cluster, name))
    return "found within 90 s", "found within 90 s" if is_found else "not found"


run_comparison(compute_results)
