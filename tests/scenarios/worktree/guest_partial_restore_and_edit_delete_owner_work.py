"""A guest's `git restore -p` must not delete the owner's work.

The guest discards one of the owner's two hunks, and appends a line before a scan. With
`status`, `git status` follows. --control omits the appended line.
"""

# /// cases
# default = { duration_s = 3 }
# status = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "compute(3)", "owner(3)")
    owner.replace_text("app.py", "compute(23)", "owner(23)")
    sync_directories(owner, guest)
    guest.run_shell("git restore -p", input_text="y\nn\n")
    if not IS_CONTROL:
        guest.run_shell("sleep 0.1; echo 'guest = 1' >> app.py")
    if "status" in sys.argv:
        guest.run_shell("git status")
    sync_directories(guest, owner)
    return 2, owner.read_file("app.py").count("owner")


run_comparison(compute_results)
