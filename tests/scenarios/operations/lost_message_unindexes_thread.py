"""After a restore, one prompt whose text is lost must not hide the thread's other prompts.

Bob's files-first replica returns alice's later deltas without their text. Alice's laptop never
syncs again. --control: bob does not sync either.
"""

# /// cases
# default = { duration_s = 47 }
# ///

import os
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison, wait_until
from support.local_cluster import Cluster

THREAD = "web/task"


def measure():
    cluster = Cluster()
    users = {
        name: cluster.create_token(name, "web=write") | {"CDG_AUTHOR": name}
        for name in ("alice", "bob")
    }
    with cluster.open_replica(THREAD, "alice", users["alice"]) as replica:
        prompt = replica.call_method(
            "append_message", role="user", text="write the invoice parser"
        )["message"]
        replica.call_method(
            "create_file", path="parser.py", text="def parse_invoice(): pass\n", cause=prompt
        )
        replica.call_method("sync")
        cluster.run_command("backup", ROOT / "backup")
        for _ in range(30):
            replica.call_method("append_message", role="tool", text=os.urandom(500_000).hex())
        prompt = replica.call_method(
            "append_message", role="user", text="explain this log: " + os.urandom(50_000).hex()
        )["message"]
        replica.call_method("create_file", path="notes.txt", text="notes\n", cause=prompt)
        replica.call_method("sync")
    with cluster.open_replica(THREAD, "bob", users["bob"]) as replica:
        replica.call_method("sync", until="files")
    with cluster.open_replica(THREAD, "bob", users["bob"]) as replica:
        require_trigger(
            replica.call_method("get_status")["pending_transcript_bytes"] > 0,
            "the files-first sync left no pending text",
        )
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    if not IS_CONTROL:
        with cluster.open_replica(THREAD, "bob", users["bob"]) as replica:
            replica.call_method("sync")
    with cluster.open_replica(THREAD, "carol") as replica:
        replica.call_method("sync")
        replica.call_method("append_message", role="user", text="add a currency column")
        replica.call_method("sync")

    def list_missing_words():
        return [
            word
            for word in ("invoice", "currency")
            if THREAD not in cluster.run_command("search", word).stdout
        ]

    wait_until(lambda: time.sleep(1) or not list_missing_words(), 45)
    print(cluster.run_command("search", "currency").stderr.strip())
    return "no missing prompt", f"missing prompts: {words}" if (
        words := list_missing_words()
    ) else "no missing prompt"


run_comparison(measure)
