"""A conversation in which each message is the parent of the next does not stall the project index.

In the control, the thread has the same messages, but a reply's parent is its prompt and a prompt
has none.
"""

# /// cases
# default.duration_s = 75
# ///

import time

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.resource_usage import get_cpu_s, list_worker_ids
from support.searches import wait_for_search_result

MESSAGE_COUNT = 14_000
# A thread of this size is due after 9 s without a change.
QUIET_TIME_S = 11
TIMEOUT_S = 45


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=2)
    with cluster.open_replica("shop/conversation") as replica:
        parent = None
        for index in range(MESSAGE_COUNT):
            role = "assistant" if index % 2 else "user"
            parent = None if IS_CONTROL and role == "user" else parent
            result = replica.call_method(
                "append_message", role=role, text=f"Turn {index}", parent=parent
            )
            parent = result["message"]
        replica.call_method("sync")
    time.sleep(QUIET_TIME_S)
    cluster.write_messages("billing/small", ["Rename the invoice table"])
    duration_s = wait_for_search_result(cluster, "invoice", TIMEOUT_S)
    cpu_s = sum(map(get_cpu_s, list_worker_ids("serve-index")))
    result = "no result" if duration_s is None else f"a result after {duration_s:.0f} s"
    return (
        duration_s is not None,
        f"a search result for the only prompt of another project within {TIMEOUT_S} s",
        f"{result}, and {cpu_s:.0f} s of CPU time in the index worker",
    )


run_check(check_behavior)
