"""A write that is answered with success is saved; a store that is in use is not pruned.

`cdg rpc` is open on the store of a repository's previous thread. The trigger is `cdg sync
--prune`; --control runs `cdg sync`.
"""

import os

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.stores import THREAD, create_repository, get_outcome, open_replica, run_cdg


def check_promise():
    cluster = Cluster(node_count=1)
    os.environ.update(cluster.variables)
    repository = create_repository("repository", {"a.txt": b"text\n"})
    run_cdg("init", "--thread", THREAD, cwd=repository, check=True)
    run_cdg("sync", cwd=repository, check=True)
    (store,) = repository.glob(".git/cdg/stores/*/store")
    with open_replica(store, cluster) as replica:
        replica.append_message("assistant", "first")
        run_cdg("init", "--thread", "project/next", cwd=repository, check=True)
        run_cdg("sync", *([] if IS_CONTROL else ["--prune"]), cwd=repository)
        is_saved = not isinstance(
            get_outcome(replica.append_message, "assistant", "second"), Exception
        )
    run_cdg("sync", cwd=repository, check=True)
    is_present = "second" in cluster.read_messages(THREAD)
    return (
        is_present or not is_saved,
        "a saved message to reach the cluster",
        f"is_saved={is_saved}, is_present={is_present}, store exists: {store.exists()}",
    )


run_check(check_promise)
