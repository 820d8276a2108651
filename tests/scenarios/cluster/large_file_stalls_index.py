"""A thread with few deltas and a large text file does not delay the indexing of small threads.

The file has 8 MB, and each of 64 prompts changes one line of it. In the control it has 80 kB.
All limits have their defaults.
"""

# /// cases
# default = { duration_s = 70, failure = 'got no result; the index worker', intermittent = true }
# ///

import time

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.resource_usage import get_cpu_s, get_memory_mib, list_worker_ids
from support.searches import wait_for_search_result

LINE_COUNT = 5_000 if IS_CONTROL else 500_000
PROMPT_COUNT = 64
# A thread of this size is due after 2 s without a change.
QUIET_TIME_S = 4
TIMEOUT_S = 60


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=2)
    with cluster.open_replica("shop/fixtures") as replica:
        text = "".join(f'"{index}": {index * 7},\n' for index in range(LINE_COUNT))
        replica.call_method("create_file", path="prices.json", text=text)
        for index in range(PROMPT_COUNT):
            prompt = replica.call_method("append_message", role="user", text=f"Fix price {index}")
            splices = [[index * 100, 0, "1"]]
            replica.call_method(
                "edit_file", path="prices.json", splices=splices, cause=prompt["message"]
            )
        replica.call_method("sync")
    time.sleep(QUIET_TIME_S)
    cluster.write_messages("billing/small", ["Rename the invoice table"])
    duration_s = wait_for_search_result(cluster, "invoice", TIMEOUT_S)
    result = "no result" if duration_s is None else f"a result after {duration_s:.0f} s"
    workers = [
        f"{get_cpu_s(worker):.0f} s of CPU time and {get_memory_mib(worker)} MiB"
        for worker in list_worker_ids("serve-index")
    ]
    return (
        duration_s is not None,
        f"a search result for the only prompt of another project within {TIMEOUT_S} s",
        f"{result}; the index worker has used {workers}",
    )


run_check(check_behavior)
