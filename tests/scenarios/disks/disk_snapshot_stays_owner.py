"""A copied directory becomes a guest, and its git commands never change another checkout.

The owner's disk image is copied, as when a second machine starts from a snapshot. `git stash -u`
then runs in the copy. With --control, the checkout is copied with `cp -a` instead.
"""

# /// cases
# default = { duration_s = 2, needs = ["loop devices"] }
# ///

import json
import shutil
import subprocess

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)
from support.disks import Disk


def check_promise():
    start_cluster()
    disk, snapshot = Disk(), Disk("snapshot")
    owner, copy = create_repository("disk/checkout"), Directory("snapshot/checkout")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    if IS_CONTROL:
        owner.run_shell(f"cp -a . {copy.root}")
    else:
        subprocess.run(["umount", disk.root, snapshot.root], check=True)
        shutil.copyfile(disk.image_path, snapshot.image_path)
        disk.mount_image()
        snapshot.mount_image()
    owner.write_file("report.py", "total = 0\n")
    owner.replace_text("app.py", "compute(3)", "estimate(3)")
    sync_directories(owner, copy)
    follower = Directory("follower")
    owner.run_shell(f"cdg clone {THREAD} {follower.root}")
    copy.run_shell("git stash -qu")
    sync_directories(copy, owner, follower)
    actual = (
        json.loads(owner.run_shell("cdg status --json").stdout)["branch"],
        follower.read_file("report.py"),
    )
    return (
        actual == ("main", "total = 0\n"),
        "the original stays on main, and a clone keeps report.py",
        f"branch {actual[0]}, and report.py is {actual[1]!r}",
    )


run_check(check_promise)
