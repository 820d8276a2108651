"""A conversation must start a thread after the file of an unresolved conflict is committed.

A merge mixes two edits of app.py. The user commits that and, with `switch`, changes the git branch.
`cdg status` must still name the conflict. With --control, the edits are in different lines.
"""

# /// cases
# default = { duration_s = 4 }
# switch = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session
from support.directories import SOURCE_TEXT, start_cluster


def compute_results():
    files = {"app.py": SOURCE_TEXT, ".gitignore": ".claude\n"}
    checkout = Checkout("checkout", files, cluster=start_cluster())
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Change the value")
    session.run_bash("git worktree add -q -b task .claude/worktrees/task")
    session.run_edit(".claude/worktrees/task/app.py", "compute(9)", "compute(111)")
    session.run_edit("app.py", "compute(20)" if IS_CONTROL else "compute(9)", "compute(222)")
    session.run_bash("cdg merge task || true")
    session.end_session()
    old_thread = checkout.read_json("cdg status")["thread"]
    checkout.run_shell("git commit -qam merge")
    if "switch" in sys.argv:
        checkout.run_shell("git switch -qc next")
    session = Session(checkout)
    session.submit_prompt("Start the next task")
    session.end_turn()
    is_new_thread = checkout.read_json("cdg status")["thread"] != old_thread
    has_warning = "unresolved conflict" in checkout.run_shell("cdg status").stdout
    return (True, not IS_CONTROL), (is_new_thread, has_warning)


run_comparison(compute_results)
