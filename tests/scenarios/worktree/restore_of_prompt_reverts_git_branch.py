"""Undoing the first prompt after `git switch` must undo only the edits since that prompt."""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository


def check_restored_files():
    checkout = create_repository("checkout", {"README.md": "Install the package.\n"})
    checkout.run_shell("git switch -qc feature")
    checkout.write_file("refunds.py", "def refund_order(order):\n    return order.total\n")
    checkout.replace_text("README.md", "package.", "package. Refunds are supported.")
    checkout.run_shell("git add -A; git commit -qm refunds")
    if IS_CONTROL:
        checkout.run_shell(f"cdg init --thread {THREAD}")
    else:
        checkout.run_shell(f"git switch -q main; cdg init --thread {THREAD}; git switch -q feature")
    checkout.send_hook("UserPromptSubmit", prompt="Fix the rate")
    checkout.run_edit_call("app.py", "compute(5)", "fixed_rate(5)")
    checkout.send_hook("Stop", last_assistant_message="Done.")
    checkout.run_shell(f"cdg restore --source {checkout.find_message_id('Fix the rate')} .")
    changes = checkout.run_shell("git status --short").stdout.splitlines()
    return not changes, "git status is empty", changes


run_check(check_restored_files)
