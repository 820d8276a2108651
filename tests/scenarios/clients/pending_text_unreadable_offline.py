"""A read does not fail because of the network.

The store has run a files-first sync, and the node is down. --control completes the sync first.
"""

# /// cases
# default = { duration_s = 2, failure = '''got 'unavailable: cannot fetch the text of delta''' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, start_cluster
from support.local_cluster import RpcError
from support.pending_text import append_large_messages, download_files_first


def compute_results():
    cluster = start_cluster()
    with cluster.open_replica(THREAD) as writer:
        append_large_messages(writer)
    download_files_first(cluster, "store")
    with cluster.open_replica(THREAD, "store") as replica:
        if IS_CONTROL:
            replica.call_method("sync")
        cluster.kill_nodes()
        try:
            return 40, len(replica.call_method("list_messages", timeout_ms=1000)["messages"])
        except RpcError as error:
            return 40, str(error)


run_comparison(compute_results)
