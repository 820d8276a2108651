"""`append_message` with an `external_id` among the ancestors writes nothing, also offline after a
files-first sync. --control syncs completely.

old_cluster: release 0.3 runs the nodes, and reads the result.
old_writer: release 0.3 writes the messages, so a repeated and a new ID are twins. Both writes must
be saved, and after the sync each ID must be listed once, except one whose two texts diverge.
old_writer_once: as old_writer, but that ID must also be listed once.
"""

# /// cases
# current = { duration_s = 4 }
# old_cluster = { duration_s = 4, needs = ["0.3"] }
# old_writer = { duration_s = 4, needs = ["0.3"] }
# old_writer_once = { duration_s = 4, needs = ["0.3"], failure = 'got .102 messages' }
# ///

import os
import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, start_cluster
from support.releases import select_release


def compute_results(case_name):
    cluster_release = "0.3" if case_name == "old_cluster" else "current"
    select_release(cluster_release)
    cluster = start_cluster()
    texts = {f"event-{index}": os.urandom(500_000).hex() for index in range(100)}
    has_old_writer = case_name.startswith("old_writer")
    select_release("0.3" if has_old_writer else "current")
    with cluster.open_replica(THREAD) as writer:
        for external_id, text in texts.items():
            writer.call_method("append_message", role="tool", text=text, external_id=external_id)
        writer.call_method("sync")
    select_release("current")
    with cluster.open_replica(THREAD, "reader") as replica:
        replica.call_method("sync", until="complete" if IS_CONTROL else "files")
        replica.process.kill()
    with cluster.open_replica(THREAD, "reader") as replica:
        texts["new-event"] = "new"
        for external_id, text in texts.items():
            copy = text[:100] if has_old_writer and external_id != "event-50" else "copy"
            replica.call_method("append_message", role="tool", text=copy, external_id=external_id)
        replica.call_method("sync")
    select_release(cluster_release)
    expected_count = len(texts) + (case_name == "old_writer" and not IS_CONTROL)
    return f"{expected_count} messages", f"{len(cluster.read_messages(THREAD, 'reader'))} messages"


run_comparison(compute_results, sys.argv[1])
