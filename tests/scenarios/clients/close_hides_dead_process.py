"""After `connect`, Python's `close` returns normally only if the saved deltas were uploaded.

The node is down. The trigger is that `cdg rpc` is killed before `close`. With --control it keeps
running.
"""

import os
import signal

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.stores import get_outcome, open_replica


def check_promise():
    cluster = Cluster(node_count=1)
    replica = open_replica("store", cluster)
    replica.connect()
    cluster.kill_nodes()
    replica.append_message("user", "only in the local store")
    if not IS_CONTROL:
        os.kill(replica.get_process_id(), signal.SIGKILL)
    outcome = get_outcome(replica.close)
    count = open_replica("store").get_status()["unacknowledged_count"]
    return (
        isinstance(outcome, Exception),
        f"`close` to raise with {count} unacknowledged delta",
        repr(outcome),
    )


run_check(check_promise)
