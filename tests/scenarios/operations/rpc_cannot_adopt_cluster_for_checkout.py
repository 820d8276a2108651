"""The RPC `sync` with `adopt_cluster` moves a checkout's store to another cluster.

unclaimed: the store is of the repository's second thread, which was never synced.
claimed: it was synced. --control keeps the cluster.
"""

# /// cases
# claimed = { duration_s = 3 }
# unclaimed = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_repository, start_cluster
from support.replicas import Replica, RpcError


def compute_results(case_name):
    cluster = start_cluster()
    checkout, thread = create_repository("checkout"), "shop/first"
    checkout.run_shell(f"cdg init --thread {thread}; cdg sync")
    stores = set(checkout.root.glob(".git/cdg/stores/*/store"))
    if case_name == "unclaimed":
        thread = "shop/second"
        checkout.run_shell(f"env -u CDG_SERVER cdg init --thread {thread}")
        stores ^= set(checkout.root.glob(".git/cdg/stores/*/store"))
    if not IS_CONTROL:
        cluster.kill_nodes()
        cluster = start_cluster("other")
    with Replica(stores.pop(), thread, cluster.variables) as replica:
        try:
            replica.call_method("sync", adopt_cluster=True, timeout_ms=15000)
        except RpcError as error:
            return "a successful sync", str(error)
        return 0, replica.call_method("get_status")["unacknowledged_count"]


run_comparison(compute_results, sys.argv[1])
