"""A power loss empties a file that a tool rewrote after the last scan. The teammate must keep
the file's acknowledged text.

--control flushes all writes before the power loss.
"""

# /// cases
# default = { duration_s = 2, needs = ["loop devices"] }
# append = { duration_s = 2, needs = ["loop devices"] }
# ///

import os
import sys

from support.case import IS_CONTROL, require_trigger, run_check
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    start_cluster,
    sync_directories,
)
from support.disks import Disk


def check_teammate_file():
    start_cluster()
    disk = Disk()
    owner, guest = create_shared_checkouts(guest_path="disk/guest")
    disk.flush_writes()
    (guest.root / "app.py").unlink()
    guest.write_file("app.py", SOURCE_TEXT + "print(value_1)\n")
    # Commits the directory entry without the file's data, as the periodic journal commit does.
    descriptor = os.open(guest.root, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)
    if IS_CONTROL:
        disk.flush_writes()
    disk.simulate_power_loss()
    require_trigger(IS_CONTROL or guest.read_file("app.py") == "", "app.py was written back")
    if "append" in sys.argv:
        guest.run_shell("cdg status; echo appended >> app.py")
    sync_directories(guest, owner)
    text = owner.read_file("app.py")
    return SOURCE_TEXT in text, "the teammate keeps 30 lines", f"{len(text.splitlines())} lines"


run_check(check_teammate_file)
