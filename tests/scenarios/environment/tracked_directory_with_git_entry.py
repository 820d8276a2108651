"""A tracked directory that also has a `.git` entry is not a submodule. Git adds its new files;
cdg omits them without a warning.
"""

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository


def add_file():
    checkout = create_old_repository("checkout", {"tools/main.py": "import os\n"})
    if not IS_CONTROL:
        checkout.run_shell("git init -q tools")
    checkout.run_shell("cdg init --thread shop/task")
    checkout.run_shell(
        "echo 'import parser' >> tools/main.py; echo 'def parse(): pass' > tools/parser.py; "
        "git add -A; git ls-files --error-unmatch tools/parser.py"
    )
    checkout.run_shell("cdg export git -b exported")
    paths = checkout.run_shell("git diff --name-only main exported").stdout.split()
    has_warning = "tools" in checkout.run_shell("cdg status 2>&1").stdout
    return (
        "tools/parser.py" in paths or has_warning,
        "tools/parser.py is recorded, or `cdg status` names the directory",
        f"exported {paths}, warning={has_warning}",
    )


run_check(add_file)
