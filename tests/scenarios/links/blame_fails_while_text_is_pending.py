"""Offline, `cdg blame` names the message of an edit whose text has not been downloaded.

A files-first sync of the checkout's store is interrupted. --control completes it.
"""

# /// cases
# default = { duration_s = 5, failure = 'got status 1: .*cannot fetch the text of delta' }
# ///

import os

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, start_cluster
from support.pending_text import append_large_messages, download_files_first


def check_behavior():
    cluster, checkout = start_cluster(), create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    with cluster.open_replica(THREAD) as writer:
        writer.call_method("sync")
        append_large_messages(writer)
        text = os.urandom(500_000).hex()
        cause = writer.call_method("append_message", role="user", text=text)["message"]
        writer.call_method("create_file", path="new.txt", text="one\n", cause=cause)
        append_large_messages(writer)
    if IS_CONTROL:
        checkout.run_shell("cdg sync")
    else:
        download_files_first(cluster, next(checkout.root.glob(".git/cdg/stores/*/store")))
    cluster.kill_nodes()
    result = checkout.run_shell("cdg blame new.txt:1:1 --revision main --json", check=False)
    return (
        result.returncode == 0 and cause in result.stdout,
        "the ID of the edit's message",
        f"status {result.returncode}: {result.stderr[-300:]}",
    )


run_check(check_behavior)
