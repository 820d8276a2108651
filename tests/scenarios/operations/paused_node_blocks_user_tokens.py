"""Users sync once the other two nodes have replaced a paused node's leaderships.

Node 1 leads the token shard. Six seconds after its pause, a thread of another node is synced with
a 3 s deadline, through each running node. The trigger is a user token; --control uses the
administrator token.
"""

# /// cases
# default = { duration_s = 15 }
# ///

import signal
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.node_faults import start_cluster, upload_message


def compute_results():
    cluster = start_cluster(ROOT)
    variables = dict(cluster.variables)
    if not IS_CONTROL:
        variables |= cluster.create_token("alice", "project=write")
    names = (f"project/thread-{index}" for index in range(100))
    thread = next(name for name in names if cluster.find_host(name) is not cluster.nodes[0])

    def sync_through_running_nodes(timeout_ms):
        return [
            upload_message(ROOT, variables | {"CDG_SERVER": node.address}, thread, "x", timeout_ms)
            for node in cluster.nodes[1:]
        ]

    assert sync_through_running_nodes(20000) == [None, None]
    cluster.nodes[0].process.send_signal(signal.SIGSTOP)
    time.sleep(6)
    return [None, None], sync_through_running_nodes(3000)


run_comparison(compute_results)
