"""One-shot clients that are paused in the queue of a full node do not block the later ones.

Live clients hold all connections, while further clients queue and are paused. The live clients
then exit. With --control, the queued clients are not paused.
"""

# /// cases
# default = { duration_s = 30 }
# ///

import signal
import time
from threading import Thread

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError

MAX_CONNECTIONS = 3
THREAD = "project/thread"


def compute_results():
    cluster = Cluster(node_count=1, shard_count=1)
    token = cluster.create_token("user", "project=write")
    cluster.kill_nodes()
    with (cluster.directory / "node-1/cdg.toml").open("a") as configuration:
        configuration.write(f"\n[limits]\nmax_connections = {MAX_CONNECTIONS}\n")
    cluster.start_nodes(1)
    cluster.require_health()

    live_replicas, queued_replicas = (
        [cluster.open_replica(THREAD, variables=token) for _ in range(MAX_CONNECTIONS)]
        for _ in range(2)
    )
    for replica in live_replicas:
        replica.call_method("connect")
    time.sleep(3)
    for replica in queued_replicas:
        Thread(target=replica.try_method, args=("sync",), daemon=True).start()
    time.sleep(3)
    if not IS_CONTROL:
        for replica in queued_replicas:
            replica.process.send_signal(signal.SIGSTOP)
    for replica in live_replicas:
        replica.kill_process()
    result = cluster.open_replica(THREAD, variables=token).try_method("sync", timeout_ms=60000)
    return "success", str(result) if isinstance(result, RpcError) else "success"


run_comparison(compute_results)
