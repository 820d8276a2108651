"""A guest's edit of a teammate's new file must be shared if a part is deleted after `git add`.

The argument selects the commands that stage it. --control omits them.
"""

# /// cases
# add = { duration_s = 3 }
# commit = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {"add": "git add new.py", "commit": "git add -A; git commit -qm work"}


def compute_results(command):
    owner, guest = create_shared_checkouts()
    owner.run_shell("seq -f 'item_%g = 0' 20 > new.py")
    sync_directories(owner, guest)
    guest.run_shell("sleep 1; echo 'guest = 1' >> new.py; echo 'print(debug)' >> new.py; sleep 1")
    if not IS_CONTROL:
        guest.run_shell(command)
    guest.run_shell("sleep 1; sed -i /debug/d new.py; sleep 1; git status")
    sync_directories(guest, owner)
    return 1, owner.read_file("new.py").count("guest")


run_comparison(compute_results, COMMANDS[sys.argv[1]])
