"""The audit log names the user who starts or ends the erasure of a text in later uploads.

allow: Bob ends the protection of a secret that the administrator has redacted.
no_match: Bob redacts a text that no thread has yet.
In the control, Bob redacts a text that his thread has.
"""

# /// cases
# allow = { duration_s = 5 }
# no_match = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import SECRET
from support.local_cluster import Cluster
from support.operations import list_audit_events


def check_events():
    cluster, is_allowed = Cluster(node_count=1, shard_count=2), "allow" in sys.argv
    bob_variables = cluster.create_token("bob", "shop=write")
    cluster.write_messages("shop/task", [SECRET if is_allowed or IS_CONTROL else "hello"], "store")
    arguments = ["redact", "--store", ROOT / "store", "--text", SECRET]
    if is_allowed and not IS_CONTROL:
        cluster.run_command(*arguments)
        arguments.append("--allow")
    print(cluster.run_command(*arguments, variables=bob_variables, check=False).stderr)
    cluster.write_messages("shop/later", [SECRET])
    is_erased = cluster.read_messages("shop/later") != [SECRET]
    assert is_erased != ("--allow" in arguments), "the command has no effect"
    events = list_audit_events(cluster, "--user", "bob")
    actions = [action for _, action, _ in events if action not in ("download", "write")]
    return bool(actions), "an event for the command of bob", actions


run_check(check_events)
