"""After a restore and a sync, a store reads every message that a new clone reads.

Each of bob's pending chunks joins text that alice holds with text that is lost for good.
--control keeps the store of the other writer.
"""

import os
import shutil

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, start_cluster
from support.pending_text import append_large_messages, download_files_first, read_message


def compute_results():
    cluster = start_cluster()
    cluster.run_command("backup", ROOT / "backup")
    with cluster.open_replica(THREAD, "lost") as replica:
        append_large_messages(replica)
        message = replica.call_method(
            "append_message", role="user", text="kept " + os.urandom(2000).hex()
        )["message"]
    shutil.copytree(ROOT / "lost", ROOT / "alice", ignore=shutil.ignore_patterns("*.sock"))
    with cluster.open_replica(THREAD, "lost") as replica:
        replica.call_method("append_message", role="user", text="lost " + os.urandom(2000).hex())
        replica.call_method("sync")
        append_large_messages(replica)
    download_files_first(cluster, "bob")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    results = []
    for store in ["bob", "alice", *(["lost"] if IS_CONTROL else []), "bob", "clone", "bob"]:
        with cluster.open_replica(THREAD, store) as replica:
            replica.call_method("sync")
            results.append(read_message(replica, message)[:11].split()[0])
    assert results[-2] == "kept", f"a new clone does not read the message: {results}"
    return "kept", results[-1]


run_comparison(compute_results)
