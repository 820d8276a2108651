"""Eight offline stores each record one conversation of 2,000 messages, with equal external IDs.
Listing the messages then takes over a minute on a replica.

With --control, each store uses its own external IDs.
"""

import random
import threading
import time

from support.case import IS_CONTROL, run_check
from support.engine import send_pipelined
from support.local_cluster import Cluster

STORE_COUNT, MESSAGE_COUNT, TIMEOUT_S = 8, 2000, 30


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    texts = [random.Random(index).randbytes(750).hex() for index in range(MESSAGE_COUNT)]
    for store_index in range(STORE_COUNT):
        with cluster.open_replica("project/thread") as replica:
            prefix = f"conversation-{store_index * IS_CONTROL}"
            requests = [
                (
                    "append_message",
                    {"role": "tool", "text": text, "external_id": f"{prefix}-{index}"},
                )
                for index, text in enumerate(texts)
            ]
            assert all("result" in response for response in send_pipelined(replica, requests))
            replica.call_method("sync")
    replica = cluster.open_replica("project/thread")
    replica.call_method("sync")
    timer, start_time = threading.Timer(TIMEOUT_S, replica.process.kill), time.monotonic()
    timer.start()
    try:
        message_count = len(replica.call_method("list_messages")["messages"])
    except ValueError:
        return False, f"list_messages to respond within {TIMEOUT_S} s", "no response"
    finally:
        timer.cancel()
    return (
        True,
        f"list_messages to respond within {TIMEOUT_S} s",
        f"{message_count} messages in {time.monotonic() - start_time:.1f} s",
    )


run_check(check_behavior)
