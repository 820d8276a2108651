"""A command that names a fork's branch must see the fork's saved files, as `cdg merge` does."""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_fork, create_repository

VARIANT = sys.argv[1]


def check_revision():
    parent = create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(parent, "task")
    parent.replace_text("app.py", "compute(3)", "compute(PARENT)")
    fork.replace_text("app.py", "compute(3)", "compute(DRAFT)")
    assert parent.run_shell("cdg merge task", check=False).returncode == 1
    fork.replace_text("app.py", "DRAFT", "FINAL")
    if IS_CONTROL:
        fork.run_shell("cdg status")
    output = parent.run_shell(
        {
            "resolve": "cdg resolve app.py --source task; cat app.py",
            "export": "cdg export git task -b exported; git show exported:app.py",
        }[VARIANT]
    ).stdout
    actual = next(line for line in output.splitlines() if line.startswith("value_3 "))
    return "FINAL" in actual, "value_3 = compute(FINAL)", actual


run_check(check_revision)
