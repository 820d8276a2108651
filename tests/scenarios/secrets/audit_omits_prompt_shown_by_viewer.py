"""A user who gets a thread's prompt from the project index has an audit event for that thread.

Alice's thread writes a line and commits it. Rita opens a later thread in a node's viewer, and
clicks that line, which shows Alice's prompt. In the control, she gets it from `cdg blame` in a
git clone.
"""

# /// cases
# default = { duration_s = 15 }
# ///

import json

from support.case import IS_CONTROL, run_check, wait_until
from support.directories import start_cluster
from support.operations import list_audit_events, query_viewer
from support.user_checkouts import UserCheckout

PROMPT = "Prepare the confidential discount for the acquisition"
OLD_LINE, NEW_LINE = "rate = 1\n", "rate = compute_discount(customer)\n"
OFFSET = NEW_LINE.index("compute")


def check_behavior():
    cluster = start_cluster()
    alice_variables = cluster.variables | cluster.create_token("alice", "shop=write")
    alice = UserCheckout("alice", alice_variables, {"app.py": OLD_LINE})
    alice.run_cdg("init", "--thread", "shop/first")
    alice.send_hook("UserPromptSubmit", prompt=PROMPT)
    alice.run_edit_call("app.py", OLD_LINE, NEW_LINE)
    alice.send_hook("Stop")
    alice.run_shell("git commit -qam discount; cdg sync; cdg init --thread shop/second; cdg sync")
    assert wait_until(lambda: PROMPT in cluster.run_command("search", "--json").stdout, 60)

    rita_variables = cluster.variables | cluster.create_token("rita", "shop=read")
    if IS_CONTROL:
        clone = UserCheckout("rita", rita_variables, origin=alice)
        answer = clone.run_cdg("blame", f"app.py:1:{OFFSET + 1}", "--project", "shop").stdout
    else:
        target = (cluster, cluster.addresses[1], "shop/second")
        token = rita_variables["CDG_TOKEN"]
        head = json.loads(query_viewer(*target, "get_status", token, branch="main")[1])["head"]
        _, answer = query_viewer(
            *target, "trace_range", token, version=head, path="app.py", offset=OFFSET, length=1
        )
    assert PROMPT in answer, answer
    events = wait_until(
        lambda: list_audit_events(cluster, "--user", "rita", "--thread", "shop/first"), 10, 0.5
    )
    all_events = list_audit_events(cluster, "--user", "rita")
    return bool(events), "an event of rita for shop/first", all_events


run_check(check_behavior)
