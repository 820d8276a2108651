"""An export must not revert a teammate's commit after the checkout switched to a git branch that
predates it.
"""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository


def check_exported_commit():
    checkout = create_repository("checkout")
    checkout.write_file(
        "validation.py", "def validate_input(text):\n    return text.isprintable()\n"
    )
    checkout.replace_text("app.py", "compute(20)", "validate_input(20)")
    checkout.run_shell(
        "git add -A; git commit -qm 'Validate the input' --author 'teammate <teammate@example.com>'"
    )
    checkout.run_shell(f"git branch feature {'HEAD' if IS_CONTROL else 'HEAD~1'}")
    checkout.run_shell(f"cdg init --thread {THREAD}; git switch -q feature")
    checkout.replace_text("app.py", "compute(2)", "fixed_rate(2)")
    checkout.run_shell("git branch review main")
    export = checkout.run_shell("cdg export git -b review", check=False)
    has_file = "validation.py" in checkout.run_shell("git ls-tree --name-only review").stdout
    has_line = "validate_input" in checkout.run_shell("git show review:app.py").stdout
    actual = f"has_file={has_file}, has_line={has_line}, exit status {export.returncode}"
    return has_file and has_line, "branch review keeps the teammate's file and line", actual


run_check(check_exported_commit)
