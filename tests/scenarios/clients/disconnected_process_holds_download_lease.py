"""A process that reaches healthy nodes can sync, whatever the other processes on its store can
reach.

The store has pending message text, and node 1 is paused. The trigger is a second process on the
store that knows only node 1 and has called `connect`. With --control that process stays
disconnected.
"""

import os
import signal
import time

from support.case import IS_CONTROL, require_trigger, run_check
from support.local_cluster import Cluster
from support.stores import get_outcome, open_replica


def check_promise():
    cluster = Cluster()
    healthy_servers = f"{cluster.addresses[2]},{cluster.addresses[3]}"
    writer = open_replica("writer", cluster, server=healthy_servers)
    writer.create_file("a.txt", "old")
    for _ in range(60):
        writer.append_message("tool", os.urandom(500_000).hex())
    writer.sync()
    with open_replica("store", cluster) as replica:
        replica.sync(until="files")

    cluster.nodes[1].send_signal(signal.SIGSTOP)
    writer.edit_file("a.txt", [(0, 3, "new")])
    writer.sync()
    reader, isolated = (
        open_replica("store", cluster, server=healthy_servers),
        open_replica("store", cluster, server=cluster.addresses[1]),
    )
    require_trigger(
        reader.get_status()["pending_transcript_bytes"] > 0,
        "the files-first sync left no pending text",
    )
    if not IS_CONTROL:
        isolated.connect()
    time.sleep(0.5)
    start_time = time.monotonic()
    result = get_outcome(reader.sync, timeout_ms=20_000)
    text = reader.read_file("a.txt")["text"]
    return (
        text == "new" and not isinstance(result, Exception),
        "a sync through nodes 2 and 3, and the text 'new'",
        f"{result!r} after {time.monotonic() - start_time:.1f} s, and {text!r}",
    )


run_check(check_promise)
