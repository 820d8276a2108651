"""A later read of pending text must not hold back the response to an earlier request.

The node is down. The argument selects the earlier request: `write`, or `sync` with a deadline of
500 ms. The trigger is a pipelined `list_messages`, which needs pending text; --control sends
`list_files`.
"""

import json
import os
import sys
import time

from support.case import IS_CONTROL, require_trigger, run_check
from support.local_cluster import Cluster
from support.stores import THREAD, open_replica

MAX_DELAY_S = 4


def check_promise():
    cluster = Cluster(node_count=1)
    with open_replica("writer", cluster) as writer:
        for _ in range(60):
            writer.append_message("tool", os.urandom(500_000).hex())
        writer.sync()
    with open_replica("store", cluster) as replica:
        replica.sync(until="files")
    cluster.kill_nodes()
    replica = cluster.open_replica(THREAD, "store")
    require_trigger(
        replica.call_method("get_status")["pending_transcript_bytes"] > 0,
        "the files-first sync left no pending text",
    )
    first = (
        ("sync", {"timeout_ms": 500})
        if "sync" in sys.argv
        else ("create_file", {"path": "a.txt", "text": "local"})
    )
    second = ("list_files", {}) if IS_CONTROL else ("list_messages", {"timeout_ms": 10_000})
    lines = [
        json.dumps({"jsonrpc": "2.0", "id": index, "method": method, "params": parameters}) + "\n"
        for index, (method, parameters) in enumerate([first, second])
    ]
    start_time = time.monotonic()
    print("".join(lines), end="", file=replica.process.stdin, flush=True)
    while json.loads(replica.process.stdout.readline())["id"] != 0:
        pass
    delay_s = time.monotonic() - start_time
    return (
        delay_s < MAX_DELAY_S,
        f"a response to `{first[0]}` within {MAX_DELAY_S} s",
        f"one after {delay_s:.1f} s",
    )


run_check(check_promise)
