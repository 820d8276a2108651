"""One node's log reader stalls. The node keeps its leaderships but stops serving, so threads
fail through the two healthy nodes.
"""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster, RpcError, start_process

THREAD_COUNT, MAX_REFUSED_COUNT = 12, 1500


class PipedLogCluster(Cluster):
    def start_nodes(self, *node_ids):
        self.nodes[1] = start_process(
            ["serve", "--config", self.directory / "node-1/cdg.toml"], stderr=subprocess.PIPE
        )
        if IS_CONTROL:
            threading.Thread(target=self.nodes[1].stderr.read, daemon=True).start()
        super().start_nodes(*node_ids[1:])


def sync_through_healthy_nodes():
    cluster = PipedLogCluster()
    time.sleep(20)  # Leaderships become balanced.

    def is_refused(_):
        """An outdated token makes the node write one log line."""
        variables = {
            "CDG_SERVER": cluster.addresses[1],
            "CDG_TOKEN": "x" + cluster.variables["CDG_TOKEN"],
        }
        start_time = time.monotonic()
        cluster.run_command("threads", "--timeout", "3s", variables=variables, check=False)
        return time.monotonic() - start_time < 2.9

    def is_synced(index):
        with cluster.open_replica(
            f"shop/task-{index}",
            variables={"CDG_SERVER": f"{cluster.addresses[2]},{cluster.addresses[3]}"},
        ) as replica:
            replica.call_method("append_message", role="user", text="hello")
            try:
                return bool(replica.call_method("sync", timeout_ms=30000))
            except RpcError:
                return False

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        deadline = time.monotonic() + 120
        for _ in range(MAX_REFUSED_COUNT // THREAD_COUNT):
            if (
                not any(list(pool.map(is_refused, range(THREAD_COUNT))))
                or time.monotonic() > deadline
            ):
                break
        synced_count = sum(pool.map(is_synced, range(THREAD_COUNT)))
    status = cluster.run_command(
        "cluster", "status", "--check", variables={"CDG_SERVER": cluster.addresses[2]}, check=False
    ).returncode
    return (
        synced_count == THREAD_COUNT,
        f"{THREAD_COUNT} threads sync through nodes 2 and 3 within 30 s",
        f"{synced_count}; `cluster status --check` exits {status}",
    )


run_check(sync_through_healthy_nodes)
