"""`relayed_by` names a user who uploaded one of a message's chunks.

Bob syncs a shared store while Alice streams a message. The trigger is a further chunk that Alice
uploads herself; --control omits it.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster

THREAD = "project/thread"


def compute_results():
    cluster = Cluster(node_count=1)
    alice, bob = (
        cluster.create_token(user, "project=write") | {"CDG_AUTHOR": user}
        for user in ("alice", "bob")
    )
    with cluster.open_replica(THREAD, "store", alice) as writer:
        message = writer.call_method("append_message", role="user", text="first")["message"]
        cluster.read_messages(THREAD, "store", alice)
        for uploader in [bob] if IS_CONTROL else [bob, alice]:
            writer.call_method("extend_message", message=message, text=" next")
            cluster.read_messages(THREAD, "store", uploader)
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        return "bob", replica.call_method("get_message", message=message).get("relayed_by")


run_comparison(compute_results)
