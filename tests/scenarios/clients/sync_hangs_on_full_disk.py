"""`sync` is answered by its `timeout_ms`, also on a full disk.

An earlier process downloaded one message by live sync and exited normally. The trigger is that
the disk is then full. --control leaves free space.
"""

import threading

from support.case import IS_CONTROL, run_check, wait_until
from support.local_cluster import Cluster
from support.stores import THREAD, fill_file_system, get_outcome, mount_tmpfs, open_replica

TIMEOUT_MS, WAIT_TIME_S = 2000, 20


def check_promise():
    cluster, disk = Cluster(node_count=1), mount_tmpfs("disk", 8)
    cluster.write_messages(THREAD, ["hello"])
    with open_replica("disk/store", cluster) as replica:
        replica.connect()
        assert wait_until(replica.list_messages), "live sync downloaded nothing"
    if not IS_CONTROL:
        fill_file_system(disk)
    replica, outcomes = open_replica("disk/store", cluster), []
    call = threading.Thread(
        target=lambda: outcomes.append(get_outcome(replica.sync, timeout_ms=TIMEOUT_MS)),
        daemon=True,
    )
    call.start()
    call.join(WAIT_TIME_S)
    got = repr(outcomes[0]) if outcomes else f"no response and no exit after {WAIT_TIME_S} s"
    return bool(outcomes), f"a result or an error within timeout_ms={TIMEOUT_MS}", got


run_check(check_promise)
