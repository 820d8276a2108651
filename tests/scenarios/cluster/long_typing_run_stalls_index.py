"""The time to index an edit does not grow with the number of its actor's consecutive edits.

One process saves 600,000 single characters at random offsets of one file, 100 at a time. In the
control, it starts a new actor after each save.
"""

# /// cases
# default.duration_s = 90
# ///

import random

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.resource_usage import get_cpu_s, list_worker_ids
from support.searches import wait_for_search_result

SAVE_COUNT, SPLICES_PER_SAVE = 6000, 100
# A thread of this size is due after 20 s without a change.
TIMEOUT_S = 80


def check_behavior():
    cluster, generator = Cluster(node_count=1, shard_count=2), random.Random(0)
    with cluster.open_replica("shop/typing") as replica:
        prompt = replica.call_method("append_message", role="user", text="Rename the invoice table")
        text = "".join(f"line {index}\n" for index in range(10_000))
        replica.call_method("create_file", path="main.txt", text=text)
        calls = []
        for _ in range(SAVE_COUNT):
            splices = [[generator.randrange(len(text)), 0, "x"] for _ in range(SPLICES_PER_SAVE)]
            edit = {"path": "main.txt", "splices": splices, "cause": prompt["message"]}
            calls += [("edit_file", edit), *[("rotate_actor", {})] * IS_CONTROL]
        replica.call_batch(calls)
        replica.call_method("sync")
    duration_s = wait_for_search_result(cluster, "invoice", TIMEOUT_S)
    cpu_s = sum(map(get_cpu_s, list_worker_ids("serve-index")))
    result = "no result" if duration_s is None else f"a result after {duration_s:.0f} s"
    return (
        duration_s is not None,
        f"a search result for the thread's prompt within {TIMEOUT_S} s",
        f"{result}, and {cpu_s:.0f} s of CPU time in the index worker",
    )


run_check(check_behavior)
