"""A caller that starts a `sync` after each save, without waiting for the previous one, must get
its results.

The round trip is 150 ms, a save follows every 100 ms, and the cluster is healthy. The thread has
one blob, as every thread of a git checkout does. --control uses a thread without blobs.
"""

import json
import threading
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.network_cluster import Checkout, Replica, create_repository
from support.node_faults import start_cluster, start_delay_proxy

SYNC_COUNT = 120


def check_behavior(directory):
    cluster = start_cluster(directory)
    if not IS_CONTROL:
        checkout = Checkout(
            create_repository(directory / "origin", {"a.txt": "hello\n"}), cluster.variables
        )
        checkout.run_command("init", "--thread", "web/task")
        checkout.run_command("sync")
    address_map = {node.address: f"127.0.0.1:{9000 + node.node_id}" for node in cluster.nodes}
    for node in cluster.nodes:
        start_delay_proxy(address_map[node.address], node, lambda *_: 0.075)
    replica = Replica(
        directory / "store",
        "web/task",
        cluster.variables | {"CDG_ADDRESS_MAP": ",".join(map("=".join, address_map.items()))},
    )
    replica.call_method("sync")

    def send_request(request_id, method, **parameters):
        replica.process.stdin.write(
            json.dumps(
                {"jsonrpc": "2.0", "id": request_id, "method": method, "params": parameters}
            ).encode()
            + b"\n"
        )
        replica.process.stdin.flush()

    def send_requests():
        for index in range(SYNC_COUNT):
            send_request(f"save-{index}", "append_message", role="user", text=f"message {index}")
            send_request(f"sync-{index}", "sync", timeout_ms=5000)
            time.sleep(0.1)

    threading.Thread(target=send_requests, daemon=True).start()
    responses = [json.loads(replica.process.stdout.readline()) for _ in range(2 * SYNC_COUNT)]
    errors = [response for response in responses if "error" in response]
    print(*errors[:1])
    return f"0 of {SYNC_COUNT} syncs fail", f"{len(errors)} of {SYNC_COUNT} syncs fail"


run_comparison(check_behavior, ROOT)
