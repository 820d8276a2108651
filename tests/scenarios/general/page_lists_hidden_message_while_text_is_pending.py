"""A page of messages is equal on a files-first replica and on a complete one.

Two concurrent messages have one external ID, so a list omits the shorter. The trigger is that the
longer one's text is pending; --control completes the download.
"""

# /// cases
# default = { duration_s = 6 }
# ///

import os

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.pending_text import THREAD, append_large_messages, download_files_first


def read_first_page(replica):
    return [item["text"][:20] for item in replica.call_method("list_messages", limit=3)["messages"]]


def compute_results():
    cluster = Cluster(node_count=1)
    with cluster.open_replica(THREAD, "writer") as replica:
        call = replica.call_method
        version = call("append_message", role="user", text="prompt")["version"]
        call("append_message", role="tool", text="truncated", external_id="call")
        version = call("append_message", role="user", text="other", version=version)["version"]
        call("sync")
        append_large_messages(replica)
        text = "truncated" + os.urandom(9000).hex()
        call("append_message", role="tool", text=text, external_id="call", version=version)
        call("sync")
        expected_page = read_first_page(replica)
    download_files_first(cluster, "reader")
    with cluster.open_replica(THREAD, "reader") as replica:
        if IS_CONTROL:
            replica.call_method("sync")
        return expected_page, read_first_page(replica)


run_comparison(compute_results)
