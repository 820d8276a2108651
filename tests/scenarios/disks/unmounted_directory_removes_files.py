"""A sync while a subdirectory shows another file system must not remove its files elsewhere.

`unmount` and `bind`: the directory is a mount point, which is unmounted. `cover`: an empty file
system is mounted over it. With `accept`, `cdg add` then records the removal. Otherwise the teammate
changes the directory meanwhile, and the mount is undone. --control changes no mount.
"""

# /// cases
# bind = { duration_s = 3 }
# cover = { duration_s = 3 }
# "cover accept" = { duration_s = 3 }
# unmount = { duration_s = 3 }
# ///

import sys

from support.admission import list_unrecorded_paths
from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import accept_holds

MOUNT = "mount --bind ../volume data"
# The commands that prepare the directory, hide its files, and show them again.
SETUP, HIDE, SHOW = {
    "bind": (MOUNT, "umount data", MOUNT),
    "unmount": (f"mount -t tmpfs tmpfs ../volume; {MOUNT}", "umount data", MOUNT),
    "cover": ("true", "mount -t tmpfs tmpfs data", "umount data"),
}[sys.argv[1]]


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell(
        f"mkdir data ../volume; {SETUP}; mkdir data/deep; echo 1 | tee data/a data/deep/b"
    )
    sync_directories(owner, guest)
    owner.run_shell(f"{'true' if IS_CONTROL else HIDE}; echo edit >> app.py")
    sync_directories(owner, guest)
    assert "edit" in guest.read_file("app.py")
    expected = {"data/a": "1\n", "data/deep/b": "1\n"}
    if not IS_CONTROL and guest.read_file("data/a"):
        assert list_unrecorded_paths(owner) == ["data"]
        if "accept" in sys.argv:
            owner.run_shell("cdg add data")
            accept_holds(owner)
            expected = dict.fromkeys(expected)
        else:
            expected |= {"data/a": "1\n2\n", "data/c": "3\n"}
            guest.run_shell("echo 2 >> data/a; echo 3 > data/c")
            sync_directories(guest, owner)
            owner.run_shell(SHOW)
        sync_directories(owner, guest)
        assert list_unrecorded_paths(owner) == []
    return [expected] * 2, [
        {path: directory.read_file(path) for path in expected} for directory in (owner, guest)
    ]


run_comparison(compute_results)
