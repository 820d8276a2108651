"""A delta whose author is not its uploader is shown as relayed, also in a store of 0.1 that
uploaded it, and that the release in the argument has migrated.

--control upgrades from 0.1 directly.
"""

# /// cases
# "0.2" = { duration_s = 2, needs = ["0.1", "0.2"] }
# "0.3" = { duration_s = 2, needs = ["0.1", "0.3"] }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.releases import select_release, upgrade_cluster


def compute_results(release):
    select_release("0.1")
    cluster = Cluster()
    variables = cluster.create_token("alice", "web=write") | {"CDG_AUTHOR": "claude"}
    with cluster.open_replica("web/task", "store", variables) as replica:
        message = replica.call_method("append_message", role="assistant", text="hello")["message"]
        replica.call_method("sync")
    if not IS_CONTROL:
        upgrade_cluster(cluster, release)
        assert cluster.read_messages("web/task", "store", variables) == ["hello"]
    upgrade_cluster(cluster)
    uploaders = {}
    for store in ["store", "new-store"]:
        with cluster.open_replica("web/task", store, variables) as replica:
            replica.call_method("sync")
            uploaders[store] = replica.call_method("get_message", message=message).get("relayed_by")
    return {"store": "alice", "new-store": "alice"}, uploaders


run_comparison(compute_results, sys.argv[1])
