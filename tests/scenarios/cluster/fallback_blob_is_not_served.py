"""A thread serves the blobs that were uploaded to it while their own shards are unavailable.

`import`: a thread of another shard has imported the same commit earlier in the outage. --control
omits that thread. `redaction`: a text was redacted in the blobs. --control omits the redaction.
"""

# /// cases
# import = { duration_s = 35, failure = 'got .*the shard of a blob has no leader' }
# redaction = { duration_s = 50, failure = 'got .*the shard of a blob has no leader' }
# ///

import itertools
import random
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET, create_repository
from support.local_cluster import Cluster, select_thread_apart_from_shard_0

BLOBS = {
    f"{index}.bin": b"\xff" + random.Random(index).randbytes(3000) + SECRET.encode()
    for index in range(60)
}


def select_other_thread(cluster, thread, dead_ids):
    """Return a thread that is not in the shard of `thread`, and has a majority without dead_ids."""
    dead_addresses = {cluster.addresses[node_id] for node_id in dead_ids}
    shards = {
        shard["shard"]
        for shard in cluster.get_status()["shards"]
        if not dead_addresses <= set(shard["replicas"])
    } - {cluster.get_status("--thread", thread)["shard"]}
    names = (f"project/other-{index}" for index in itertools.count())
    return next(name for name in names if cluster.get_status("--thread", name)["shard"] in shards)


def compute_results():
    cluster = Cluster(node_count=5, shard_count=10)
    thread, dead_ids = select_thread_apart_from_shard_0(cluster)
    other_thread = select_other_thread(cluster, thread, dead_ids)
    checkout = create_repository("checkout", BLOBS)
    checkout.variables = dict(cluster.variables)
    checkout.run_shell("git clone -q . ../other")
    cluster.kill_nodes(*dead_ids)
    time.sleep(6)

    if "import" in sys.argv and not IS_CONTROL:
        checkout.run_shell(f"cd ../other; cdg init --thread {other_thread}; cdg sync")
    checkout.run_shell(f"cdg init --thread {thread}; cdg sync")
    if "redaction" in sys.argv and not IS_CONTROL:
        result = checkout.run_cdg("redact", "--text", SECRET, "--timeout-ms", 4000, check=False)
        assert f"{len(BLOBS)} blobs" in result.stdout, result
    result = cluster.run_command("clone", thread, ROOT / "clone", "--timeout", 20, check=False)
    actual = result.stderr if result.returncode else len(list((ROOT / "clone").glob("*.bin")))
    return len(BLOBS), actual


run_comparison(compute_results)
