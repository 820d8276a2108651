"""The audit log must not report the erasure of a text in one thread as one in the whole project.

Bob's command changes only `shop/task`. In the control he redacts a message without an external ID,
which sets no fingerprint.

thread_only: `cdg redact --text TEXT --thread-only`.
message: `cdg redact --message ID`, of a message with an external ID.
"""

# /// cases
# thread_only = { duration_s = 5, failure = 'got .*redact., .shop..' }
# message = { duration_s = 5, failure = 'got .*redact., .shop..' }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET
from support.local_cluster import Cluster
from support.operations import list_audit_events


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    bob_variables = cluster.create_token("bob", "shop=write")
    with cluster.open_replica("shop/task", "store") as replica:
        parameters = {} if IS_CONTROL else {"external_id": "prompt-1"}
        message = replica.call_method("append_message", role="user", text=SECRET, **parameters)
        replica.call_method("sync")
    print(message)
    is_message = IS_CONTROL or "message" in sys.argv
    options = (
        ["--message", message["message"]] if is_message else ["--text", SECRET, "--thread-only"]
    )
    cluster.run_command("redact", "--store", ROOT / "store", *options, variables=bob_variables)
    cluster.write_messages("shop/later", [SECRET])
    assert cluster.read_messages("shop/later") == [SECRET], "the project has a fingerprint"
    print(cluster.run_command("audit", "--user", "bob").stdout)
    events = list_audit_events(cluster, "--user", "bob")
    return [], [event for event in events if event[2] == "shop"]


run_comparison(compute_results)
