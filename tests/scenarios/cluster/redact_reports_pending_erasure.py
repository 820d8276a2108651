"""`cdg redact` exits with status 1 while a shard cannot record the redaction of a blob.

All nodes then crash. With no client left, the next host must erase the blobs, which another thread
shares. With --control, every shard keeps its majority, and the command exits with status 0.
"""

# /// cases
# default = { duration_s = 35 }
# ///

import random
import time

from support.case import IS_CONTROL, list_files_containing, run_comparison, wait_until
from support.directories import SECRET, create_repository
from support.local_cluster import Cluster, select_thread_apart_from_shard_0

BLOBS = {
    f"{index}.bin": b"\xff" + random.Random(index).randbytes(3000) + SECRET.encode()
    for index in range(20)
}


def compute_results():
    cluster = Cluster(node_count=5, shard_count=10)
    thread, other_ids = select_thread_apart_from_shard_0(cluster)
    checkout = create_repository("checkout", BLOBS)
    checkout.variables = dict(cluster.variables)
    checkout.run_shell("git clone -q . ../other; cd ../other; cdg init --thread project/other")
    checkout.run_shell(f"cdg init --thread {thread}; cdg sync; cd ../other; cdg sync")
    assert list_files_containing(cluster.directory, SECRET), "the search does not find the blobs"
    cluster.kill_nodes(*other_ids[: 1 if IS_CONTROL else 2])
    time.sleep(6)

    *offline_paths, last_path = BLOBS
    for path in offline_paths:
        checkout.run_shell(f"env -u CDG_SERVER cdg redact --path {path}")
    result = checkout.run_cdg("redact", "--path", last_path, "--timeout-ms", 15000, check=False)
    cluster.kill_nodes()
    cluster.start_nodes(*cluster.addresses)
    cluster.require_health()
    wait_until(lambda: not list_files_containing(cluster.directory, SECRET), 120, 1)
    expected = {
        "status": 0 if IS_CONTROL else 1,
        "is_pending": not IS_CONTROL,
        "copies": [],
    }
    return expected, {
        "status": result.returncode,
        "is_pending": "an unavailable shard may still have" in result.stderr,
        "copies": list_files_containing(cluster.directory, SECRET),
    }


run_comparison(compute_results)
