"""A list of messages is exact or `unavailable`, while text that release 0.3 wrote is pending.

The replica appends a message with an external ID, and lists only that one with `since`, offline.
The twins differ in whether a pending message has that ID and a longer text, which hides it.
Both must be `unavailable`, and exact after a sync. With `offline`, the list must succeed offline.

--control lets the current release write the text, so the list needs no network. With `restored`,
the current release writes it, and the cluster is restored before the download.
"""

# /// cases
# default = { duration_s = 8, needs = ["0.3"] }
# hidden = { duration_s = 8, needs = ["0.3"] }
# offline = { duration_s = 8, needs = ["0.3"], failure = 'got \[.unavailable., \[.own' }
# ///

import os
import sys

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison
from support.directories import THREAD, start_cluster
from support.pending_text import download_files_first
from support.releases import select_release
from support.replicas import RpcError


def list_page(replica, version):
    try:
        page = replica.call_method("list_messages", since=version, timeout_ms=2000)
    except RpcError as error:
        return str(error).split(":")[0]
    return [message["text"] for message in page["messages"]]


def compute_results():
    cluster, is_restored = start_cluster(), "restored" in sys.argv
    is_old = not (IS_CONTROL or is_restored)
    is_hidden = is_old and "hidden" in sys.argv
    select_release("0.3" if is_old else "current")
    with cluster.open_replica(THREAD) as writer:
        for index in range(400):
            text, external_id = "own " + os.urandom(50_000).hex(), f"event-{index}"
            writer.call_method("append_message", role="tool", text=text, external_id=external_id)
        writer.call_method("sync")
    select_release("current")
    if is_restored:
        cluster.run_command("backup", ROOT / "backup")
        cluster = cluster.restore_backup("restored", ROOT / "backup")
    download_files_first(cluster, "reader")
    cluster.kill_nodes()
    with cluster.open_replica(THREAD, "reader") as replica:
        version = replica.call_method("get_status")["version"]
        external_id = "event-200" if is_hidden else "new-event"
        result = replica.call_method(
            "append_message", role="tool", text="own", external_id=external_id
        )
        require_trigger(result["created"], "the text of event-200 is not pending")
        pages = [list_page(replica, version)]
        cluster.start_nodes(*cluster.addresses)
        replica.call_method("sync")
        pages.append(list_page(replica, version))
    may_fail = is_old and "offline" not in sys.argv
    return ["unavailable" if may_fail else ["own"], [] if is_hidden else ["own"]], pages


run_comparison(compute_results)
