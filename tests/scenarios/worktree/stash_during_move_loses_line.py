"""A line that a guest moves into a file that git wrote must stay on the shared branch.

The guest pulls a change of notes.txt. While that file is open for writing, an Edit call deletes the
line from app.py; with `scans`, a plain edit does, and six hooks follow. With --control the file is
not open.
"""

# /// cases
# default = { duration_s = 4 }
# ///

import contextlib
import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import clone_repository, create_shared_checkouts, sync_directories

LINE = "value_3 = compute(3)\n"


def compute_results():
    owner, guest = create_shared_checkouts({"notes.txt": "first\n"})
    upstream = clone_repository(owner, "upstream")
    upstream.run_shell("echo topic >> notes.txt; git commit -qam topic")
    guest.run_shell("sleep 1; git pull -q ../upstream HEAD; sleep 0.1")
    with contextlib.nullcontext() if IS_CONTROL else open(guest.root / "notes.txt", "w"):
        if "scans" in sys.argv:
            guest.replace_text("app.py", LINE, "")
            for _ in range(6):
                guest.send_hook("UserPromptSubmit", prompt="Unrelated")
        else:
            guest.run_edit_call("app.py", LINE, "")
        guest.write_file("notes.txt", "first\ntopic\n" + LINE)
    sync_directories(guest, owner, guest, owner)
    return True, LINE in owner.read_file("app.py") + owner.read_file("notes.txt")


run_comparison(compute_results)
