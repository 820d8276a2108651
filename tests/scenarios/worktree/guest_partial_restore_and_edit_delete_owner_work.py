"""A guest's `git restore -p` must not delete the owner's work.

The guest discards one of the owner's two hunks, and appends a line before a scan. The hunk is
deleted on the owner's disk, without a warning. --control omits the appended line.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "compute(3)", "owner(3)")
    owner.replace_text("app.py", "compute(23)", "owner(23)")
    sync_directories(owner, guest)
    guest.run_shell("git restore -p", input_text="y\nn\n")
    if not IS_CONTROL:
        guest.run_shell("echo 'guest = 1' >> app.py")
    sync_directories(guest, owner)
    return 2, owner.read_file("app.py").count("owner")


run_comparison(compute_results)
