"""Concurrent downloads of archived threads keep a node within its memory budgets.

The budgets of the entry cache, the segment cache and the download buffer add up to 560 MiB.
In the control, the same threads are not archived.
"""

# /// cases
# default = { duration_s = 90, large = true }
# ///

import shutil
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, run_check, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.object_storage import Bucket
from support.operations import read_metrics, restart_cluster
from support.resource_usage import get_memory_mib

THREADS = [f"project/{index}" for index in range(120)]
MESSAGE_COUNT, MESSAGE_BYTES = 80, 200_000
# Base64 compresses to three quarters.
TOTAL_BYTES = len(THREADS) * MESSAGE_COUNT * MESSAGE_BYTES * 3 // 4
MAX_PEAK_MIB = 1120
# The case ends at this peak, which protects the machine. Without it, one run reached 15 GiB.
ABORT_MIB = 3072


def upload_thread(cluster, thread, texts):
    with cluster.open_replica(thread) as replica:
        replica.call_batch([("append_message", {"role": "tool", "text": text}) for text in texts])
        replica.call_method("sync")
    shutil.rmtree(replica.store)


def check_behavior():
    cluster, bucket = Cluster(node_count=1, shard_count=4), Bucket()
    texts = [generate_text(MESSAGE_BYTES) for _ in range(MESSAGE_COUNT)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda thread: upload_thread(cluster, thread, texts), THREADS))
    assert wait_until(lambda: read_metrics(cluster, 1)["cdg_index_pending_threads"] == 0, 200, 1)
    if not IS_CONTROL:
        bucket.write_settings(cluster)
        restart_cluster(cluster)
        assert wait_until(lambda: bucket.count_stored_bytes() >= TOTAL_BYTES, 200, 1)
    restart_cluster(cluster)

    bucket.transferred_bytes = 0
    replicas = [cluster.open_replica(thread) for thread in THREADS]
    pool, node = ThreadPoolExecutor(len(replicas)), cluster.nodes[1]
    syncs = [pool.submit(replica.call_method, "sync", timeout_ms=200_000) for replica in replicas]
    wait_until(
        lambda: all(sync.done() for sync in syncs) or get_memory_mib(node.pid) > ABORT_MIB, 210
    )
    peak_mib, finished_count = get_memory_mib(node.pid), sum(sync.done() for sync in syncs)
    if peak_mib > ABORT_MIB:
        cluster.kill_nodes()
    else:
        assert all(sync.result()["downloaded_count"] == MESSAGE_COUNT for sync in syncs)
    log = (cluster.directory / "1.log").read_text()
    return (
        peak_mib < MAX_PEAK_MIB,
        f"under {MAX_PEAK_MIB} MiB in the node during {len(THREADS)} downloads of 12 MB",
        f"{peak_mib} MiB, with {finished_count} downloads finished; the node has read "
        f"{bucket.transferred_bytes // 10**6} MB of {bucket.count_stored_bytes() // 10**6} MB in "
        f"objects, with {log.count('failed to read')} failures",
    )


run_check(check_behavior)
