"""Merging a subagent's git worktree that started from git's main must not revert the checkout's
own commits.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, create_subagent_worktree


def check_merged_files():
    checkout = create_repository("checkout", {"README.md": "Instal the package.\n"})
    checkout.run_shell("git switch -qc feature")
    checkout.write_file("refunds.py", "def refund_order(order):\n    return order.total\n")
    checkout.replace_text("app.py", "value_3 =", "REFUNDS_ENABLED = True\nvalue_3 =")
    checkout.run_shell(f"git add -A; git commit -qm refunds; cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Let a subagent fix the README")
    worktree = create_subagent_worktree(checkout, "readme", "HEAD" if IS_CONTROL else "main")
    worktree.run_edit_call("README.md", "Instal ", "Install ")
    merge = checkout.run_shell("cdg merge readme", check=False)
    changes = checkout.run_shell("git status --short --untracked-files=no").stdout.splitlines()
    return (
        changes == [" M README.md"],
        "README.md changes, and nothing else",
        f"{changes}, exit status {merge.returncode}",
    )


run_check(check_merged_files)
