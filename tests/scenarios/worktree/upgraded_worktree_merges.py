"""A worktree that an earlier release has started merges after the upgrade, as does a new one of a
commit that the thread has no record of.

The argument is the release. The commit omits an earlier edit. --control uses only this release.
"""

# /// cases
# "0.2" = { duration_s = 3, needs = ["0.2"] }
# "0.3" = { duration_s = 3, needs = ["0.3"] }
# "0.3.1" = { duration_s = 3, needs = ["0.3.1"] }
# ///

import os
import sys

from support.case import BINARIES, IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository, create_subagent_worktree

NAMES = {2: "draft", 8: "committed", 14: "before_upgrade", 20: "after_upgrade", 26: "second"}


def rename_value(directory, number):
    directory.run_edit_call("app.py", f"value_{number} ", f"{NAMES[number]} ")


def compute_results(release):
    binary_directory = os.path.dirname(BINARIES["current" if IS_CONTROL else release])
    old_variables = {"PATH": f"{binary_directory}:{os.environ['PATH']}"}
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.variables = old_variables
    owner.run_shell(f"cdg init --thread {THREAD}")
    rename_value(owner, 8)
    owner.run_shell("git add app.py")
    rename_value(owner, 2)
    owner.run_shell("git commit -qm partial; cdg status")
    first = create_subagent_worktree(owner, "first")
    first.variables = old_variables
    rename_value(first, 14)

    owner.variables = first.variables = {}
    rename_value(first, 20)
    rename_value(create_subagent_worktree(owner, "second"), 26)
    owner.run_shell("cdg merge first; cdg merge second")
    expected = SOURCE_TEXT
    for number, name in NAMES.items():
        expected = expected.replace(f"value_{number} ", f"{name} ")
    return expected, owner.read_file("app.py")


run_comparison(compute_results, sys.argv[1])
