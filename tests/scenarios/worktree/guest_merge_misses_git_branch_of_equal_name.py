"""A teammate's merge names a subagent's git branch that has the name of its worktree.

--control uses another name.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    create_shared_checkouts,
    create_subagent_worktree,
    sync_directories,
)


def compute_results():
    owner, guest = create_shared_checkouts()
    worktree = create_subagent_worktree(owner, "auth")
    worktree.send_hook("UserPromptSubmit", prompt="Add a login")
    worktree.run_shell_call(f"git checkout -qb {'feature' if IS_CONTROL else 'auth'}")
    worktree.run_edit_call("app.py", "value_3 ", "login ")
    sync_directories(worktree, owner, guest)
    result = guest.run_shell("cdg merge auth")
    return True, "login" in guest.read_file(
        "app.py"
    ) or "not merged" in result.stdout + result.stderr


run_comparison(compute_results)
