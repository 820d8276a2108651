"""A delta whose author is not its uploader is shown as relayed, also in the author's store after
a sync.

--control uploads the message after the upgrade from release 0.1.
"""

# /// cases
# default = { duration_s = 1, needs = ["0.1"] }
# ///

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.releases import select_release, upgrade_cluster


def measure():
    select_release("0.1")
    cluster = Cluster()
    variables = cluster.create_token("alice", "web=write") | {"CDG_AUTHOR": "claude"}
    with cluster.open_replica("web/task", "store", variables) as replica:
        message = replica.call_method("append_message", role="assistant", text="hello")["message"]
        if not IS_CONTROL:
            replica.call_method("sync")
    upgrade_cluster(cluster)
    uploaders = {}
    for store in ["store", "new-store"]:
        with cluster.open_replica("web/task", store, variables) as replica:
            replica.call_method("sync")
            uploaders[store] = replica.call_method("get_message", message=message).get("relayed_by")
    return {"store": "alice", "new-store": "alice"}, uploaders


run_comparison(measure)
