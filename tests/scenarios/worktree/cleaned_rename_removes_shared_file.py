"""A guest's `git clean` of a file that it has just renamed leaves the owner its shared lines.

In the twin, `removed`, the guest removes the file without git. Both must be held.
--control runs the default case with a scan after the rename.
"""

# /// cases
# default = { duration_s = 2 }
# removed = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.run_shell("echo uncommitted >> app.py")
    sync_directories(guest, owner)
    if IS_CONTROL:
        guest.run_shell("mv app.py moved.py; cdg status; git clean -qf")
    elif "removed" in sys.argv:
        guest.run_shell("rm app.py")
    else:
        guest.run_shell("mv app.py moved.py; git clean -qf")
    sync_directories(guest, owner)
    lines = owner.run_shell("grep -sh uncommitted *.py", check=False).stdout.split()
    return ["uncommitted"], lines


run_comparison(compute_results)
