"""An unresolved conflict must stay listed while its mixed line is on disk.

A merge leaves `compute(111222)` or `compute(222111)` in app.py. The conversation ends, and the next
one starts a thread, because the repository is enabled. With --control, the conversation continues.
"""

# /// cases
# default = { duration_s = 4, failure = 'got On thread shop/' }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session
from support.directories import SOURCE_TEXT, start_cluster


def check_conflicts():
    files = {"app.py": SOURCE_TEXT, ".gitignore": ".claude\n"}
    checkout = Checkout("checkout", files, cluster=start_cluster())
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Change the value")
    session.run_bash("git worktree add -q -b task .claude/worktrees/task")
    session.run_edit(".claude/worktrees/task/app.py", "compute(9)", "compute(111)")
    session.run_edit("app.py", "compute(9)", "compute(222)")
    session.run_bash("cdg merge task || true")
    assert "app.py" in checkout.run_shell("cdg conflicts", check=False).stdout
    if not IS_CONTROL:
        session.end_session()
        session = Session(checkout)
    session.submit_prompt("List the open conflicts")
    session.end_turn()
    result = checkout.run_shell("cdg status; cdg conflicts", check=False)
    output = result.stdout + result.stderr
    line = checkout.read_file("app.py").splitlines()[8]
    return "conflict" in output.lower(), f"a conflict for {line!r}", output


run_check(check_conflicts)
