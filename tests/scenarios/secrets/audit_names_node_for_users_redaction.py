"""The audit log names the user who has erased text in a thread.

Bob runs `cdg redact --text` in a repository that lacks Alice's thread, so a node redacts that
thread for him. In the control, he runs it in a clone of that thread.

no_wait: he passes --no-wait.
"""

# /// cases
# default = { duration_s = 5 }
# no_wait = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, start_cluster
from support.operations import list_audit_events
from support.user_checkouts import UserCheckout


def compute_results():
    cluster = start_cluster()
    alice_variables = cluster.variables | cluster.create_token("alice", "shop=write")
    alice = UserCheckout("alice", alice_variables, {"app.py": "rate = 1\n"})
    alice.run_cdg("init", "--thread", "shop/alice")
    alice.send_hook("UserPromptSubmit", prompt=f"Connect with {SECRET}")
    alice.send_hook("Stop")
    alice.run_cdg("sync")

    bob_variables = cluster.variables | cluster.create_token("bob", "shop=write")
    bob = UserCheckout("bob", bob_variables, origin=alice)
    bob.run_shell("cdg clone shop/alice ." if IS_CONTROL else "cdg init --thread shop/bob")
    bob.run_cdg("sync")
    bob.run_cdg("redact", "--text", SECRET, *(["--no-wait"] if "no_wait" in sys.argv else []))
    assert "Connect with " + "*" * len(SECRET) in cluster.read_messages("shop/alice")

    events = list_audit_events(cluster, "--thread", "shop/alice")
    return ["bob"], sorted({user for user, action, _ in events if action == "redact"})


run_comparison(compute_results)
