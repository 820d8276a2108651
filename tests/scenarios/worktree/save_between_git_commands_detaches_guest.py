"""A guest's save by a rename that undoes an edit reaches the owner, although git ran before it.

`undo`: the save gives the committed content, between `git diff` and `git status`.
`replace`: it replaces the only uncommitted line, between `git add` and `git commit`.
--control omits the first git command.
"""

# /// cases
# replace = { duration_s = 3, failure = 'got 1$' }
# undo = { duration_s = 3, failure = 'got 1$' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {
    "undo": ["git diff", "sed -i /debug/d app.py", "git status"],
    "replace": ["git add .", "sed -i s/debug/final/ app.py", "git commit -am work"],
}


def compute_results(variant):
    owner, guest = create_shared_checkouts()
    guest.run_shell("echo debug >> app.py")
    sync_directories(guest, owner)
    for command in COMMANDS[variant][IS_CONTROL:]:
        guest.run_shell(f"sleep 0.1; {command}")
    sync_directories(guest, owner)
    return 0, owner.read_file("app.py").count("debug")


run_comparison(compute_results, sys.argv[1])
