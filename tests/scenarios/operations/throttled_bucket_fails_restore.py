"""`cdg cluster restore` must outlast a bucket that answers 503 SlowDown for 3 s.

S3 expects a client to repeat such a request with backoff. --control sends no such answer.
"""

# /// cases
# default = { duration_s = 12 }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_check
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.object_storage import Bucket, wait_for_objects

THREAD_COUNT = 24
THROTTLE_S = 3


def check_case():
    cluster, bucket = Cluster(node_count=1, shard_count=2), Bucket()
    for index in range(THREAD_COUNT):
        cluster.write_messages(f"shop/task-{index}", [generate_text(64 << 10)])
    bucket.write_settings(cluster)
    wait_for_objects(cluster, THREAD_COUNT)
    cluster.run_command("backup", ROOT / "backup")
    cluster.kill_nodes()
    old_count, throttle_times = len(bucket.objects), []

    def find_error(method, bucket_name, key):
        if len(bucket.objects) >= old_count + THREAD_COUNT // 2:
            throttle_times.append(time.monotonic())
            if throttle_times[-1] < throttle_times[0] + THROTTLE_S:
                return 503

    if not IS_CONTROL:
        bucket.intercept_request = find_error
    result = cluster.run_command(
        *["cluster", "restore", "--backup", ROOT / "backup", "--output-dir", ROOT / "restored"],
        *["--previous-dir", cluster.directory, f"--node={cluster.addresses[1]}"],
        check=False,
    )
    retry_s = throttle_times[-1] - throttle_times[0] if throttle_times else 0
    return (
        result.returncode == 0,
        "exit status 0",
        f"{result.returncode} after {retry_s:.1f} s of retries, with "
        f"{len(bucket.objects) - old_count} new objects in the bucket: {result.stderr[:400]}",
    )


run_check(check_case)
