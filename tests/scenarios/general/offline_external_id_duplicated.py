"""`append_message` with an `external_id` among the ancestors writes nothing, also offline after a
files-first sync. --control syncs completely.
"""

import os

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, start_cluster


def compute_results():
    cluster = start_cluster()
    texts = {f"event-{index}": os.urandom(500_000).hex() for index in range(100)}
    with cluster.open_replica(THREAD) as writer:
        for external_id, text in texts.items():
            writer.call_method("append_message", role="tool", text=text, external_id=external_id)
        writer.call_method("sync")
    with cluster.open_replica(THREAD, "reader") as replica:
        replica.call_method("sync", until="complete" if IS_CONTROL else "files")
        replica.process.kill()
    with cluster.open_replica(THREAD, "reader") as replica:
        for external_id in texts:
            replica.call_method("append_message", role="tool", text="copy", external_id=external_id)
        replica.call_method("sync")
        return f"{len(texts)} messages", f"{len(replica.list_texts())} messages"


run_comparison(compute_results)
