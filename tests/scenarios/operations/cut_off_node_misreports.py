"""Status and readiness while node 1 is cut off from its peers, but reachable by clients. Needs
nftables.

status: the other two nodes host every shard, so the cluster is degraded, not unavailable.
readyz: node 1 lacks acknowledged deltas, so its /readyz must not be 200. --control kills node 1
instead.
"""

import subprocess
import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.operations import request_http


def measure():
    cluster = Cluster()
    if IS_CONTROL:
        cluster.kill_nodes(1)
    else:
        peer_port = int(cluster.addresses[1].rsplit(":", 1)[1]) + 1
        rules = (
            "table inet case "
            f"{{ chain input {{ type filter hook input priority 0; "
            f"tcp dport {peer_port} drop; }}; }}"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(15)
    for index in range(12):
        cluster.write_messages(f"web/task-{index}", ["acknowledged during the cut"])
    if sys.argv[1] == "readyz":
        return {"is_ready": False}, {"is_ready": request_http(cluster, 1, "/readyz")[0] == 200}
    assert cluster.get_status("--server", cluster.addresses[2])["writable"]
    print(cluster.run_command("cluster", "status", check=False).stdout)
    return {"writable": [True] * 5}, {
        "writable": [cluster.get_status().get("writable") for _ in range(5)]
    }


run_comparison(measure)
