"""A message names the user who uploaded one of its chunks again after a restore.

The trigger is a backup between the message's creation and its chunk. --control takes the backup
before the message.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

THREAD = "project/thread"


def compute_results():
    cluster = Cluster(node_count=1)
    alice, bob = (
        cluster.create_token(user, "project=write") | {"CDG_AUTHOR": user}
        for user in ("alice", "bob")
    )
    cluster.run_command("backup", ROOT / "backup")
    with cluster.open_replica(THREAD, "alice", alice) as replica:
        message = replica.call_method("append_message", role="user", text="Please")["message"]
        replica.call_method("sync")
        if not IS_CONTROL:
            cluster.run_command("backup", ROOT / "backup")
        replica.call_method("extend_message", message=message, text=" drop the database")
        replica.call_method("sync")
    cluster.read_messages(THREAD, "bob", bob)
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    cluster.read_messages(THREAD, "bob", bob)
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        result = replica.call_method("get_message", message=message)
    uploader = result.get("restored_by") or result.get("relayed_by")
    return ("Please drop the database", "bob"), (result["text"], uploader)


run_comparison(compute_results)
