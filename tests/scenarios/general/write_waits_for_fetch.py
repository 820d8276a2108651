"""A local write does not wait for the network.

The node is down. `create_file` follows a `list_messages` whose text is pending. --control lists
files instead.
"""

import json
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, start_cluster
from support.pending_text import append_large_messages, download_files_first

MAX_DELAY_S = 3


def compute_results():
    cluster = start_cluster()
    with cluster.open_replica(THREAD) as writer:
        append_large_messages(writer)
    download_files_first(cluster, "store")
    cluster.kill_nodes()
    replica = cluster.open_replica(THREAD, "store")
    replica.call_method("get_status")
    read_request = ("list_files", {}) if IS_CONTROL else ("list_messages", {"timeout_ms": 10_000})
    for request_id, (method, parameters) in enumerate(
        [read_request, ("create_file", {"path": "a.txt", "text": "local"})]
    ):
        time.sleep(0.2)
        print(
            json.dumps(
                {"jsonrpc": "2.0", "id": request_id, "method": method, "params": parameters}
            ),
            file=replica.process.stdin,
            flush=True,
        )
    start_time = time.monotonic()
    while json.loads(replica.process.stdout.readline())["id"] != 1:
        pass
    delay_s, expected = time.monotonic() - start_time, f"a write within {MAX_DELAY_S} s"
    return expected, expected if delay_s < MAX_DELAY_S else f"a write after {delay_s:.1f} s"


run_comparison(compute_results)
