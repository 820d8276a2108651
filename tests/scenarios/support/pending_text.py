"""Stores that have downloaded files, but not yet all message text."""

import os

from support.case import require_trigger
from support.directories import THREAD
from support.replicas import RpcError


def download_files_first(cluster, store, variables=None):
    """Run a files-first sync of `store`, and end the process while message text is pending."""
    with cluster.open_replica(THREAD, store, variables) as replica:
        replica.call_method("sync", until="files")
    with cluster.open_replica(THREAD, store, variables) as replica:
        require_trigger(
            replica.call_method("get_status")["pending_transcript_bytes"] > 0,
            "the files-first sync left no pending text",
        )


def append_large_messages(replica):
    """Upload 40 MB of message text, so that a files-first sync returns before later text
    arrives.
    """
    for _ in range(40):
        replica.call_method("append_message", role="tool", text=os.urandom(500_000).hex())
    replica.call_method("sync")


def read_message(replica, message, timeout_ms=3000):
    """Return the text of `message`, or the kind of the error."""
    try:
        return replica.call_method("get_message", message=message, timeout_ms=timeout_ms)["text"]
    except RpcError as error:
        return str(error).split(":")[0]
