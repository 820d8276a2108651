"""A guest's edit of a teammate's new file must reach the teammate after `git add`.

The argument selects the edit. With `scan`, another scan precedes it. --control omits `git add`.
A replacement of the teammate's word is held, and accepted.
"""

# /// cases
# append = { duration_s = 4 }
# replace = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_hold

COMMANDS = {
    "append": "echo 'guest = 1' >> new.py",
    "replace": "sed -i 's/item_7 /guest /' new.py",
}


def compute_results(command):
    owner, guest = create_shared_checkouts()
    owner.run_shell("seq -f 'item_%g = 0' 20 > new.py")
    sync_directories(owner, guest)
    if "scan" in sys.argv:
        guest.run_shell("sleep 2; cdg status")
    guest.run_shell(f"sleep 1; {command}; sleep 1")
    if not IS_CONTROL:
        guest.run_shell("git add new.py")
    if "replace" in sys.argv:
        texts = [directory.read_file("new.py") for directory in (guest, owner)]
        assert_hold(guest, owner, "new.py", *texts, True)
    sync_directories(guest, owner)
    return 1, owner.read_file("new.py").count("guest")


run_comparison(compute_results, COMMANDS[sys.argv[1]])
