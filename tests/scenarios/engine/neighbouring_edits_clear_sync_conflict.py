"""An overlap stays listed until its mixed line is edited.

Two RPC replicas on `main` change `RATE = 70` to 80 and to 90, and sync: 8090 or 9080, with a
conflict. One then edits the line above it, and the other the line below it. --control omits the
second edit.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster

TEXT = "import os\nDEBUG = True\nRATE = 70\nRETRIES = 10\nprint(RATE)\n"


def replace_text(call, old, new):
    offset = call("read_file", path="a.py")["text"].index(old)
    call("edit_file", path="a.py", splices=[[offset, len(old), new]])


def check_promise():
    cluster = Cluster(node_count=1, shard_count=1)
    alice, bob = (cluster.open_replica("project/thread").call_method for _ in range(2))

    def sync_replicas():
        for call in (alice, bob, alice):
            call("sync")

    alice("create_file", path="a.py", text=TEXT)
    sync_replicas()
    replace_text(alice, "70", "80")
    replace_text(bob, "70", "90")
    sync_replicas()
    assert alice("list_conflicts")["conflicts"]
    replace_text(alice, "True", "False")
    if not IS_CONTROL:
        replace_text(bob, "10", "25")
    sync_replicas()
    count, text = len(alice("list_conflicts")["conflicts"]), alice("read_file", path="a.py")["text"]
    return count == 1, "1 conflict", f"{count} in {text!r}"


run_check(check_promise)
