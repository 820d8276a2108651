"""A guest's `git clean` does not change the owner's files, and neither does its twin `rm`.

The guest created the file, and is on a `noatime` mount. The arguments are the command and how the
hold ends. With --control, the mount has `relatime`.
"""

# /// cases
# "clean accept" = { duration_s = 3 }
# "clean drop" = { duration_s = 3 }
# "rm accept" = { duration_s = 3 }
# "rm drop" = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_hold

COMMANDS = {"clean": "git clean -fd", "rm": "rm notes.txt"}


def compute_results(variant, resolution):
    (ROOT / "mount").mkdir()
    option = "relatime" if IS_CONTROL else "noatime"
    run_checked("mount", "-t", "tmpfs", "-o", option, "tmpfs", ROOT / "mount")
    owner, guest = create_shared_checkouts(guest_path="mount/guest")
    guest.write_file("notes.txt", "shared notes\n")
    sync_directories(guest, owner)
    guest.run_shell(COMMANDS[variant])
    assert_hold(guest, owner, "notes.txt", None, "shared notes\n", resolution == "accept")
    return "main", guest.read_json("cdg status")["branch"]


run_comparison(compute_results, *sys.argv[1:3])
