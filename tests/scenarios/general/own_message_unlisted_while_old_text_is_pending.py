"""A list of messages whose text is stored needs no network (A1).

Release 0.3 wrote the pending text. The replica appends a message with an external ID, and lists
only that one with `since`, offline. --control lets the current release write the text. With
`restored`, the current release writes it, and the cluster is restored before the download.
"""

# /// cases
# default = { duration_s = 8, needs = ["0.3"], failure = "got .unavailable" }
# ///

import os
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, start_cluster
from support.local_cluster import RpcError
from support.pending_text import download_files_first
from support.releases import select_release


def compute_results():
    cluster, is_restored = start_cluster(), "restored" in sys.argv
    select_release("current" if IS_CONTROL or is_restored else "0.3")
    with cluster.open_replica(THREAD) as writer:
        for _ in range(400):
            writer.call_method("append_message", role="tool", text=os.urandom(50_000).hex())
        writer.call_method("sync")
    select_release("current")
    if is_restored:
        cluster.run_command("backup", ROOT / "backup")
        cluster = cluster.restore_backup("restored", ROOT / "backup")
    download_files_first(cluster, "reader")
    cluster.kill_nodes()
    with cluster.open_replica(THREAD, "reader") as replica:
        version = replica.call_method("get_status")["version"]
        replica.call_method("append_message", role="user", text="own", external_id="event-1")
        try:
            page = replica.call_method("list_messages", since=version, timeout_ms=2000)
        except RpcError as error:
            return ["own"], str(error)
    return ["own"], [message["text"] for message in page["messages"]]


run_comparison(compute_results)
