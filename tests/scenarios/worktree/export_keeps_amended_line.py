"""An export must contain the deletion of a line that was pushed and then removed by an amend.

The argument selects the git commands that write the file before and after that. --control omits
them. With `reset`, git discards the whole commit with the deletion, so the target must keep it.
"""

# /// cases
# discard = { duration_s = 3 }
# pop = { duration_s = 3 }
# pull = { duration_s = 3 }
# reset = { duration_s = 3 }
# stash = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository

EDIT, PULL = "sed -i 's/compute(28/&0/' app.py", "git pull -q --rebase"
COMMANDS = {
    "pop": ([EDIT, "git stash", PULL], ["git stash pop"]),
    "stash": ([EDIT, "git stash", PULL, "git stash pop"], [EDIT, "git stash", "git stash pop"]),
    "pull": ([EDIT, "git stash", "git stash pop"], [EDIT, "git stash", PULL, "git stash pop"]),
    "discard": (
        [EDIT, "git restore ."],
        ["sed -i 's/value_10 /discarded /' app.py", "git restore ."],
    ),
    "reset": ([EDIT, "git restore ."], ["git reset -q --hard HEAD~"]),
}


def compute_results(variant):
    origin = create_repository("origin")
    checkout = clone_repository(origin, "checkout")
    origin.run_shell("sed -i 's/value_2 /teammate /' app.py; git commit -qam teammate")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    earlier_commands, later_commands = ([], []) if IS_CONTROL else COMMANDS[variant]
    for command in [
        *earlier_commands,
        "sed -i '10i DEBUG = True' app.py",
        "git commit -qam work; git branch review",
        "sed -i '/DEBUG/d; s/value_20 /edited /' app.py",
        "git commit -qa --amend --no-edit",
        *later_commands,
    ]:
        checkout.run_shell_call(command)
    checkout.run_shell("cdg export git -b review", check=variant != "reset")
    exported_text = checkout.run_shell("git show review:app.py").stdout
    return {"has_line": variant == "reset" and not IS_CONTROL}, {
        "has_line": "DEBUG" in exported_text
    }


run_comparison(compute_results, sys.argv[1])
