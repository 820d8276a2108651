"""An RPC sync that makes progress does not time out, and a retry continues it.

A restore loses a checkout's last delta. `cdg rpc` on its store then downloads the thread at 250
kB/s, which takes 40 s. --control omits the rate limit.
"""

# /// cases
# default = { duration_s = 90 }
# ///

import base64
import os

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_repository, start_cluster
from support.replicas import Replica, RpcError
from support.slow_proxy import start_proxy

BYTES_PER_SECOND = 10**9 if IS_CONTROL else 250_000


def compute_results():
    cluster, owner = start_cluster(), create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    cluster.write_messages(
        THREAD, [base64.b64encode(os.urandom(10**5)).decode() for _ in range(100)]
    )
    owner.run_shell("cdg sync")
    cluster.run_command("backup", ROOT / "backup")
    owner.run_shell("echo later > later.txt; cdg sync")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    (store,) = owner.root.glob(".git/cdg/stores/*/store")
    variables, errors = (
        cluster.variables | {"CDG_SERVER": start_proxy(cluster.addresses[1], BYTES_PER_SECOND)},
        [],
    )
    for _ in range(2):
        with Replica(store, THREAD, variables) as replica:
            try:
                replica.call_method("sync")
            except RpcError as error:
                errors.append(str(error))
    return [], errors


run_comparison(compute_results)
