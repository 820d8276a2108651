"""A prompt deletes part of a line. After the line is written again, `cdg blame FILE:LINE` still
names that prompt.

move: another prompt moves the line's function.
merge: a merge copies the line, because `cdg blame` has recorded its overlay in a worktree.
The control omits the move, or the worktree's `cdg blame`.
"""

# /// cases
# merge = { duration_s = 2 }
# move = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_old_repository, create_subagent_worktree

CHECK = " and account.is_administrator"
FUNCTION = f"def can_delete_invoice(account):\n    return account.is_active{CHECK}\n"


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell(f"echo .claude >> .git/info/exclude; cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="WRITE")
    owner.run_write_call("app.py", FUNCTION + SOURCE_TEXT)
    owner.run_shell("git add app.py")
    owner.send_hook("UserPromptSubmit", prompt="SHORTEN")
    owner.run_edit_call("app.py", CHECK, "")
    owner.send_hook("UserPromptSubmit", prompt="CONTINUE")
    if "merge" in sys.argv:
        owner.run_shell("git commit -qm staged; cdg status")
        worktree = create_subagent_worktree(owner, "task")
        worktree.run_edit_call("app.py", "value_25 ", "edited ")
        if not IS_CONTROL:
            worktree.run_shell("cdg blame app.py:1")
        owner.run_shell("cdg merge task")
    elif not IS_CONTROL:
        owner.run_write_call("app.py", SOURCE_TEXT + FUNCTION.replace(CHECK, ""))
    line_number = owner.read_file("app.py").splitlines().index("    return account.is_active") + 1
    messages = owner.read_json(f"cdg blame app.py:{line_number}")["messages"]
    return ["SHORTEN"], [message["text"] for message in messages if message["role"] == "user"]


run_comparison(compute_results)
