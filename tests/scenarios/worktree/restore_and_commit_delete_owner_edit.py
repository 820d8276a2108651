"""A guest's `git restore .` of a staged new file must not undo the owner's later edit.

The argument selects who runs the commands. --control omits the commands after `git restore`.
"""

# /// cases
# agent = { duration_s = 3 }
# person = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results(is_agent):
    owner, guest = create_shared_checkouts()
    owner.run_shell("seq -f 'item_%g = 0' 20 > new.py")
    sync_directories(owner, guest)
    guest.run_shell("git add -A")
    owner.replace_text("new.py", "item_5 = 0", "item_5 = owner")
    sync_directories(owner, guest)
    command = "sleep 1; git restore ."
    if not IS_CONTROL:
        command += "; sleep 1; git add -A; git commit -qm work"
    (guest.run_shell_call if is_agent else guest.run_shell)(command)
    sync_directories(guest, owner)
    return 1, owner.read_file("new.py").count("owner")


run_comparison(compute_results, sys.argv[1] == "agent")
