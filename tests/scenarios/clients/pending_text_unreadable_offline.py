"""Only a read of message text that is not on the machine fails because of the network.

The store has run a files-first sync, and the node is down. That read must be `unavailable`, while
files, edits, blame and merges work, and it must succeed after a sync. --control completes the sync
first.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, start_cluster
from support.pending_text import append_large_messages, download_files_first
from support.replicas import RpcError


def count_messages(replica):
    try:
        messages = replica.call_method("list_messages", timeout_ms=1000)["messages"]
    except RpcError as error:
        return str(error).split(":")[0]
    return sum(len(message["text"]) == 1_000_000 for message in messages)


def compute_results():
    cluster = start_cluster()
    with cluster.open_replica(THREAD) as writer:
        writer.call_method("create_file", path="a.txt", text="one\n")
        append_large_messages(writer)
    download_files_first(cluster, "store")
    with cluster.open_replica(THREAD, "store") as replica:
        if IS_CONTROL:
            replica.call_method("sync")
        cluster.kill_nodes()
        outcomes = [count_messages(replica)]
        replica.call_method("create_branch", branch="side")
        replica.call_method("edit_file", path="a.txt", splices=[[4, 0, "two\n"]])
        replica.call_method("switch_branch", branch="main")
        replica.call_method("merge_branch", branch="side")
        outcomes.append(replica.call_method("read_file", path="a.txt")["text"])
        outcomes.append(len(replica.call_method("blame_file", path="a.txt")["spans"]))
        cluster.start_nodes(*cluster.addresses)
        replica.call_method("sync")
        outcomes.append(count_messages(replica))
    return [40 if IS_CONTROL else "unavailable", "one\ntwo\n", 2, 40], outcomes


run_comparison(compute_results)
