"""A redaction of a text that an imported file has many times ends, and its thread is served.

The file is a log of 10 MB with the text in each of its 300,000 lines. In the control it has the
same size, and the text in 300 lines.
"""

# /// cases
# default.duration_s = 110
# default.failure = 'got .*is being searched for a redacted text'
# default.intermittent = true
# ///

import time

from support.case import IS_CONTROL, ROOT, run_check
from support.local_cluster import Cluster
from support.operations import create_repository
from support.replicas import RpcError
from support.resource_usage import get_cpu_s, list_worker_ids

SECRET, OTHER_VALUE = "sk_test_12345678", "id_1234567890123"
LINE_COUNT, SECRET_INTERVAL = 300_000, 1000 if IS_CONTROL else 1
TIMEOUT_MS = 100_000


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=2)
    lines = [
        f"{index} GET /x key={OTHER_VALUE if index % SECRET_INTERVAL else SECRET}\n"
        for index in range(LINE_COUNT)
    ]
    directory = create_repository("repository", {"requests.log": "".join(lines)})
    cluster.run_command("init", "--thread", "shop/logs", cwd=directory)
    cluster.run_command("sync", cwd=directory)
    cluster.write_messages("shop/other", ["Rotate the key"], "store")
    cluster.run_command("redact", "--store", ROOT / "store", "--text", SECRET, "--no-wait")

    replica, start_time = cluster.open_replica("shop/logs"), time.monotonic()
    result = replica.try_method("sync", timeout_ms=TIMEOUT_MS)
    duration_s = time.monotonic() - start_time
    process_ids = [cluster.nodes[1].pid, *list_worker_ids("serve-scan")]
    is_served = not isinstance(result, RpcError)
    return (
        is_served and SECRET not in replica.call_method("read_file", path="requests.log")["text"],
        f"a download of the redacted file within {TIMEOUT_MS // 1000} s",
        f"{'a download' if is_served else result} after {duration_s:.0f} s; the node and its "
        f"running scans have used {sum(map(get_cpu_s, process_ids)):.0f} s of CPU time",
    )


run_check(check_behavior)
