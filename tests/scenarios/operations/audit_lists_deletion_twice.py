"""One `cdg threads delete` must have one audit event, also if its commit is slow.

Each fsync of the nodes takes 50 ms. The command knows all three nodes, and with --control only one.
"""

# /// cases
# default = { duration_s = 20 }
# ///

import subprocess
import time
from collections import Counter

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.operations import list_audit_events

THREADS = [f"web/{index}" for index in range(10)]


def compute_results():
    cluster = Cluster(shard_count=1)
    for thread in THREADS:
        cluster.write_messages(thread, ["hello"])
    for node in cluster.nodes.values():
        options = "-f -qq -o /dev/null -e trace=fsync,fdatasync"
        options += " -e inject=fsync,fdatasync:delay_exit=50000"
        subprocess.Popen(["strace", *options.split(), "-p", str(node.pid)])
    time.sleep(2)
    variables = {"CDG_SERVER": cluster.addresses[1]} if IS_CONTROL else {}
    for thread in THREADS:
        cluster.run_command("threads", "delete", thread, "--yes", variables=variables)
    counts = Counter(
        thread for _, action, thread in list_audit_events(cluster) if action == "delete"
    )
    assert set(counts) == set(THREADS), counts
    return f"{len(THREADS)} events", f"{counts.total()} events"


run_comparison(compute_results)
