"""A teammate has a line once after its uncommitted file is renamed, and then saved with more text.

The save replaces the inode, and more than doubles the file. --control saves it in place.
"""

# /// cases
# default = { duration_s = 2, failure = 'got 2$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

LINE = "total = sum(prices)\n"
SAVE_COMMAND = (
    "echo 'average = total / len(prices)' >> moved.py"
    if IS_CONTROL
    else "sed -i '$a average = total / len(prices)' moved.py"
)


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.write_file("draft.py", LINE)
    sync_directories(guest, owner)
    guest.run_shell(f"mv draft.py moved.py; {SAVE_COMMAND}")
    sync_directories(guest, owner)
    return 1, owner.run_shell("cat *.py").stdout.count(LINE)


run_comparison(compute_results)
