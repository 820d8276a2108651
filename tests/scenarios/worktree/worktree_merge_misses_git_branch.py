"""`cdg merge NAME` must bring a subagent's edits, or fail, after the subagent created a git
branch in its worktree.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, create_subagent_worktree


def check_merged_edit():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Let a subagent fix the rate")
    worktree = create_subagent_worktree(checkout, "rate")
    worktree.run_shell_call("git status" if IS_CONTROL else "git checkout -qb fix-rate")
    worktree.run_edit_call("app.py", "compute(5)", "fixed_rate(5)")
    merge = checkout.run_shell("cdg merge rate", check=False)
    has_edit = "fixed_rate" in checkout.read_file("app.py")
    actual = (
        f"has_edit={has_edit}, exit status {merge.returncode}, output "
        f"{merge.stdout + merge.stderr!r}"
    )
    return has_edit or merge.returncode != 0, "the edit is merged", actual


run_check(check_merged_edit)
