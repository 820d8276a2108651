"""A guest that discards a commit and edits the same line must not overwrite the owner's line.

The argument selects the commands. --control uses only `git reset --hard` and the edit.
"""

# /// cases
# checkout = { duration_s = 3 }
# stash = { duration_s = 3 }
# unstage = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

EDIT = "sed -i 3s/compute/guest/ app.py"
COMMANDS = {
    "stash": f"git reset --soft HEAD~ && git stash && {EDIT}",
    "checkout": f"git reset --soft HEAD~ && git checkout HEAD -- app.py && {EDIT}",
    "unstage": f"git reset --hard HEAD~ && {EDIT} && git add -u && git reset",
}


def compute_results(command):
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "compute(3)", "owner(3)")
    sync_directories(owner, guest)
    guest.run_shell("git commit -qam work; cdg sync; sleep 0.1")
    guest.run_shell_call(f"git reset --hard HEAD~ && {EDIT}" if IS_CONTROL else command)
    sync_directories(guest, owner)
    return "value_3 = owner(3)", owner.read_file("app.py").splitlines()[2]


run_comparison(compute_results, COMMANDS[sys.argv[1]])
