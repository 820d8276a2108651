"""A thread syncs while its three nodes run, whatever happens to the other two nodes of the cluster.

Those two hold the majority of shard 0. `token`: the client has a user's token. `blobs`: it has new
binary files. `redaction`: it has redacted a binary file. With --control, only one node dies.
"""

# /// cases
# blobs = { duration_s = 32, failure = 'got .*sync did not finish within 20000 ms' }
# redaction = { duration_s = 32, failure = 'got .*sync did not finish within 20000 ms' }
# token = { duration_s = 32, failure = 'got .*sync did not finish within 20000 ms' }
# ///

import itertools
import random
import sys
import time

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.directories import create_repository
from support.local_cluster import Cluster

VARIANT = sys.argv[1]


def compute_results():
    cluster = Cluster(node_count=5, shard_count=10)
    replicas = {shard["shard"]: set(shard["replicas"]) for shard in cluster.get_status()["shards"]}
    shards = [shard for shard in replicas if len(replicas[0] - replicas[shard]) == 2]
    require_trigger(shards, "every shard shares two nodes with shard 0")
    for index in itertools.count():
        thread = f"project/{index}"
        if (shard := cluster.get_status("--thread", thread)["shard"]) in shards:
            break
    checkout = create_repository("checkout", {"key.bin": b"\xffkey"})
    checkout.variables = dict(cluster.variables)
    if VARIANT == "token":
        checkout.variables |= cluster.create_token("user", "project=write")
    checkout.run_shell(f"cdg init --thread {thread}; cdg sync")
    other_ids = [
        node for node, address in cluster.addresses.items() if address not in replicas[shard]
    ]
    cluster.kill_nodes(*other_ids[: 1 if IS_CONTROL else 2])
    time.sleep(6)  # A node trusts its last check of a token for less than 5 s.

    checkout.write_file("notes.txt", "text\n")
    if VARIANT == "blobs":
        for index in range(100):
            checkout.write_file(f"{index}.bin", b"\xff" + random.Random(index).randbytes(100))
    if VARIANT == "redaction":
        checkout.run_shell("env -u CDG_SERVER cdg redact --path key.bin")
    result = checkout.run_shell("cdg sync --timeout 20", check=False)
    return "success", result.stderr if result.returncode else "success"


run_comparison(compute_results)
