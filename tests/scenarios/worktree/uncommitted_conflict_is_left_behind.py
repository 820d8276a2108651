"""A conversation must stay in the thread of a conflict that no commit has followed.

The checkout commits an edit, and then merges a worktree that has removed the file. The file stays
and equals `HEAD`. With --control, the edit is not committed.
"""

# /// cases
# default = { duration_s = 4, failure = 'got ..$' }
# ///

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
    session.run_write(".claude/worktrees/task/main.py", "main = 1\n")
    session.run_bash("rm .claude/worktrees/task/app.py")
    session.run_edit("app.py", "compute(9)", "compute(222)")
    if not IS_CONTROL:
        session.run_bash("git commit -qam value")
    session.run_bash("cdg merge task || true")
    session.end_session()
    assert checkout.read_json("cdg status")["conflicted_paths"] == ["app.py"], "no conflict"
    session = Session(checkout)
    session.submit_prompt("Resolve the conflict")
    session.end_turn()
    print(checkout.run_shell("cdg status").stdout)
    return ["app.py"], checkout.read_json("cdg status")["conflicted_paths"]


run_comparison(compute_results)
