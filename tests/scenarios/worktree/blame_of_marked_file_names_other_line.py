"""Blame of a line below conflict markers must describe that line on disk, or fail."""

import json

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_fork, create_repository


def check_blame():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "subagent")
    checkout.replace_text("app.py", "compute(5)", "main_rate(5)")
    fork.replace_text("app.py", "compute(5)", "fork_rate(5)")
    checkout.send_hook("UserPromptSubmit", prompt="Round the total")
    checkout.run_edit_call("app.py", "compute(12)", "round_total(12)")
    checkout.run_shell("cdg merge subagent" + ("" if IS_CONTROL else " --markers"), check=False)
    line_number = checkout.read_file("app.py").splitlines().index("value_12 = round_total(12)") + 1
    result = checkout.run_shell(f"cdg blame app.py:{line_number}:12 --json", check=False)
    author = json.loads(result.stdout)["author"] if result.returncode == 0 else None
    return author in ("claude", None), "the author 'claude'", repr(author)


run_check(check_blame)
