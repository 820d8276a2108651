"""A replica must read 8 MB of files under an address-space limit of 1.3 GB.

--control limits glibc's allocator to one arena.
"""

# /// cases
# default = { intermittent = true, failure = 'got .*exited: -6' }
# ///

import os
import resource

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster

THREAD = "project/thread"
LIMIT_KIB = 1_300_000
# `RAYON_NUM_THREADS` has the default of a machine with 32 cores.
VARIABLES = {"RAYON_NUM_THREADS": "32"} | ({"MALLOC_ARENA_MAX": "1"} if IS_CONTROL else {})


def compute_results():
    cluster = Cluster(node_count=1, shard_count=1)
    files = {f"{index}.txt": os.urandom(200_000).hex() for index in range(20)}
    with cluster.open_replica(THREAD) as writer:
        for path, text in files.items():
            writer.call_method("create_file", path=path, text=text)
        writer.call_method("sync")
    resource.setrlimit(resource.RLIMIT_AS, (LIMIT_KIB << 10, resource.RLIM_INFINITY))
    results = []
    for _ in range(3):
        reader = cluster.open_replica(THREAD, variables=VARIABLES)
        reader.try_method("sync")
        result = reader.try_method("read_files")
        results.append(str(result) if isinstance(result, Exception) else result["files"] == files)
        reader.kill_process()
    return [True] * 3, results


run_comparison(compute_results)
