"""A checkout without a thread reports and uploads the thread of a removed worktree.

That conversation ran without a server. With --control, the checkout has a thread. With
`disabled`, `cdg disable` precedes the sync.
"""

# /// cases
# default = { duration_s = 3 }
# disabled = { duration_s = 3 }
# ///

import sys

from support.case import CDG, IS_CONTROL, run_comparison
from support.conversations import Checkout, Session
from support.directories import start_cluster


def compute_results():
    cluster, main = start_cluster(), Checkout("shop", {"tax.py": "RATE = 7\n"})
    main.enable_recording()
    if IS_CONTROL:
        Session(main).submit_prompt("Explain the tax")
    main.run_shell("git worktree add -q ../feature")
    session = Session(Checkout("feature"))
    session.submit_prompt("Add the rates")
    thread = session.checkout.run_json("status")["thread"]
    session.end_session()
    main.run_shell("git worktree remove --force ../feature")
    is_listed = thread in main.run_json("status").get("unsynced_threads", [])
    if "disabled" in sys.argv:
        main.run_shell("cdg disable")
    main.variables |= cluster.variables
    main.run_process([CDG, "sync"], check=False)
    return (True, ["Add the rates", "Done."]), (is_listed, cluster.read_messages(thread)[1:])


run_comparison(compute_results)
