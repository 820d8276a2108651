"""A delegated token reads no message of another thread through a node's viewer.

Alice's thread writes a line and commits it. Bob's thread starts from that commit, and he delegates
a read token for it. The holder clicks that line in the viewer. The control clicks a line that no
thread wrote.
"""

# /// cases
# default = { duration_s = 10 }
# ///

import json

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import start_cluster
from support.operations import query_viewer
from support.user_checkouts import UserCheckout

PROMPT = "Prepare the confidential discount for the acquisition"
OLD_LINE, NEW_LINE = "rate = 1\n", "rate = compute_discount(customer)\n"


def compute_results():
    cluster = start_cluster()
    address = cluster.addresses[1]
    alice_variables = cluster.variables | cluster.create_token("alice", "shop=write")
    alice = UserCheckout("alice", alice_variables, {"app.py": OLD_LINE + "limit = 2\n"})
    alice.run_cdg("init", "--thread", "shop/alice")
    alice.send_hook("UserPromptSubmit", prompt=PROMPT)
    alice.run_edit_call("app.py", OLD_LINE, NEW_LINE)
    alice.send_hook("Stop")
    alice.run_shell("git commit -qam discount; cdg sync")
    assert wait_until(lambda: PROMPT in cluster.run_command("search", "--json").stdout, 60)

    bob_variables = cluster.variables | cluster.create_token("bob", "shop=write")
    bob = UserCheckout("bob", bob_variables, origin=alice)
    bob.run_shell("cdg init --thread shop/bob; cdg sync")
    token = bob.run_shell("cdg token delegate --thread shop/bob --role read").stdout.strip()
    status, _ = query_viewer(cluster, address, "shop/alice", "get_status", token, branch="main")
    assert status == 401, f"the token opened shop/alice with status {status}"

    _, body = query_viewer(cluster, address, "shop/bob", "get_status", token, branch="main")
    status, body = query_viewer(
        *(cluster, address, "shop/bob", "trace_range", token),
        version=json.loads(body)["head"],
        path="app.py",
        offset=len(NEW_LINE) if IS_CONTROL else NEW_LINE.index("compute"),
        length=1,
    )
    assert status == 200, body
    return {"has_prompt": False, "has_tool_call": False}, {
        "has_prompt": PROMPT in body,
        "has_tool_call": "old_string" in body,
    }


run_comparison(compute_results)
