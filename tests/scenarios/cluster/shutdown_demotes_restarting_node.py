"""A thread continues if one node shuts down while another node's process restarts within a second.

Node 1 crashes. Node 2 gets SIGTERM 0.2 s later, and stays down. Node 1 starts again after 1 s, with
its restart marker. The control ends node 2 by SIGKILL.
"""

# /// cases
# default = { duration_s = 30, failure = 'got .unavailable: sync did not finish' }
# ///

import signal
import time

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError

THREAD = "web/task"


def compute_results():
    cluster = Cluster(shard_count=3)
    cluster.write_messages(THREAD, ["first"])
    cluster.kill_nodes(1)
    time.sleep(0.2)
    cluster.nodes[2].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    time.sleep(0.8)
    cluster.start_nodes(1)
    cluster.nodes.pop(2).wait(30)
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("append_message", role="user", text="second")
        result = replica.try_method("sync", timeout_ms=25_000)
        actual = str(result) if isinstance(result, RpcError) else sorted(replica.list_texts())
    return ["first", "second"], actual


run_comparison(compute_results)
