"""An edit after `git reset --soft` must be shared if no other git command writes its file.

The argument selects the other command. --control omits it.
"""

# /// cases
# checkout = { duration_s = 3 }
# list = { duration_s = 3 }
# unstage = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {
    "list": "git stash list",
    "checkout": "git checkout -- other.py",
    "unstage": "git restore -S app.py",
}


def compute_results(command):
    owner, guest = create_shared_checkouts({"other.py": "other = 1\n"})
    owner.replace_text("app.py", "compute(3)", "owner(3)")
    sync_directories(owner, guest)
    guest.run_shell("git commit -qam work; cdg sync; sleep 0.1")
    guest.run_shell_call(f"git reset --soft HEAD~ && {command} && sed -i 20s/compute/guest/ app.py")
    sync_directories(guest, owner)
    return 1, owner.read_file("app.py").count("guest")


run_comparison(compute_results, "true" if IS_CONTROL else COMMANDS[sys.argv[1]])
