"""A guest's `git clean` does not change the owner's files.

The guest created the file, and is on a `noatime` mount. With --control, the mount has `relatime`.
"""

# /// cases
# default = { duration_s = 3, failure = 'got None' }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    (ROOT / "mount").mkdir()
    option = "relatime" if IS_CONTROL else "noatime"
    run_checked("mount", "-t", "tmpfs", "-o", option, "tmpfs", ROOT / "mount")
    owner, guest = create_shared_checkouts(guest_path="mount/guest")
    guest.write_file("notes.txt", "shared notes\n")
    sync_directories(guest, owner)
    time.sleep(1)  # Separates git's accesses from those of cdg.
    guest.run_shell("git clean -fd")
    sync_directories(guest, owner)
    return "shared notes\n", owner.read_file("notes.txt")


run_comparison(compute_results)
