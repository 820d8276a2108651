"""A teammate's `cdg merge NAME` omits all work of a subagent that created a git branch, without a
notice.

In the control, the subagent creates no git branch.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, create_subagent_worktree, sync_directories


def check_behavior():
    owner, guest = create_shared_checkouts()
    owner.send_hook("UserPromptSubmit", prompt="Rename the value")
    worktree = create_subagent_worktree(owner, "fix")
    worktree.run_shell_call("true" if IS_CONTROL else "git checkout -qb feature")
    worktree.run_edit_call("app.py", "value_3 =", "renamed =")
    sync_directories(owner, guest)
    output = guest.run_shell("cdg merge fix 2>&1").stdout
    is_merged = "renamed" in guest.read_file("app.py")
    return (
        is_merged or "feature" in output,
        "the edit, or its branch's name",
        f"{is_merged=}, {output!r}",
    )


run_check(check_behavior)
