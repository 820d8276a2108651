"""`cdg merge` omits a subagent's committed revert of a commit that was made during the thread.

Argument: `revert` (default) or `checkout`. The control commits the same content by an Edit call.
"""

# /// cases
# checkout = { duration_s = 3 }
# revert = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_old_repository, create_subagent_worktree


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell("cdg init --thread shop/task")
    owner.send_hook("UserPromptSubmit", prompt="Change the rate")
    owner.run_edit_call("app.py", "value_20 =", "faulty_rate =")
    owner.run_shell_call("git commit -qam faulty")
    worktree = create_subagent_worktree(owner, "fix")
    if IS_CONTROL:
        worktree.run_edit_call("app.py", "faulty_rate =", "value_20 =")
    elif "checkout" in sys.argv:
        worktree.run_shell_call("git checkout HEAD~1 -- app.py")
    else:
        worktree.run_shell_call("git revert --no-edit HEAD")
    worktree.run_edit_call("app.py", "value_3 =", "correct_rate =")
    worktree.run_shell_call("git commit -qam fix")
    owner.run_shell("cdg merge fix")
    return [
        [line for line in directory.read_file("app.py").splitlines() if "rate" in line]
        for directory in (worktree, owner)
    ]


run_comparison(compute_results)
