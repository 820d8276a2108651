"""A message with a new external ID must not wait for the download of pending text.

The proxy's rate limit makes that download exceed 2 s on any machine. --control omits the ID.
"""

# /// cases
# default = { duration_s = 18 }
# ///

import base64
import os
import time

from support.case import IS_CONTROL, require_trigger, run_check
from support.local_cluster import Cluster
from support.slow_proxy import start_proxy

BYTES_PER_SECOND = 250_000


def check_write_latency():
    cluster, replica = Cluster(node_count=1, shard_count=1), None
    try:
        with cluster.open_replica("p/t") as writer:
            writer.call_method("create_file", path="a.txt", text="a")
            for _ in range(60):
                text = base64.b64encode(os.urandom(50_000)).decode()
                writer.call_method("append_message", role="user", text=text)
            writer.call_method("sync")
        proxy = start_proxy(cluster.addresses[1], BYTES_PER_SECOND)
        replica = cluster.open_replica("p/t", variables={"CDG_SERVER": proxy})
        replica.call_method("connect", until="files")
        replica.call_method("sync", until="files")
        pending_bytes = replica.call_method("get_status")["pending_transcript_bytes"]
        require_trigger(pending_bytes > 1_000_000, f"only {pending_bytes} bytes are pending")
        start_time = time.monotonic()
        external_id = None if IS_CONTROL else "new-id"
        replica.call_method("append_message", role="user", text="new", external_id=external_id)
        duration_s = time.monotonic() - start_time
        return duration_s < 2, "a save within 2 s", f"{duration_s:.2f} s"
    finally:
        if replica:
            replica.process.kill()
        cluster.kill_nodes()


run_check(check_write_latency)
