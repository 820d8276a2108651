"""A copied directory becomes a guest, and its git commands never change another checkout.

The owner's disk image is copied and mounted at the same path in another mount namespace, as on a
machine that is cloned with its machine ID. `git stash -u` then runs in the copy.
With `new_adapter`, the copy also sees another boot ID and network adapter.
With `earlier`, the stash also discards a file that the owner shared before the copy.
With `idle`, the original writes nothing after the cloning, so the copy has no evidence of it. The
original then leaves the branch with its files, whether the copy runs `git stash` or `git clean`.
With --control, the checkout is copied with `cp -a` instead.
"""

# /// cases
# new_adapter = { duration_s = 3, needs = ["loop devices"] }
# default = { duration_s = 3, needs = ["loop devices"] }
# earlier = { duration_s = 3, needs = ["loop devices"] }
# idle_stash = { duration_s = 3, needs = ["loop devices"] }
# idle_clean = { duration_s = 3, needs = ["loop devices"] }
# ///

import shlex
import shutil
import subprocess
import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, Directory, create_repository, start_cluster
from support.disks import Disk


def create_machine(name):
    """Return a command that gives its mount namespace a new boot ID and network adapter."""
    if "new_adapter" not in sys.argv:
        return "true"
    machine = Directory(name)
    for path in ["boot_id", "net/eth0/address", "net/eth0/device"]:
        machine.write_file(path, name)
    machine.write_file("net/eth0/addr_assign_type", "0")
    return (
        f"mount --bind {machine.root}/net /sys/class/net; "
        f"mount --bind {machine.root}/boot_id /proc/sys/kernel/random/boot_id"
    )


def compute_results():
    start_cluster()
    Directory(".").run_shell(create_machine("original"))
    disk, snapshot = Disk(), Disk("snapshot")
    owner, follower = create_repository("disk/checkout"), Directory("follower")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    is_idle = "idle_stash" in sys.argv or "idle_clean" in sys.argv
    if "earlier" in sys.argv or is_idle:
        owner.run_shell("echo 'earlier = 1' > earlier.py; cdg sync")
    if IS_CONTROL:
        owner.run_shell(f"cp -a . {snapshot.root}/checkout")
    else:
        subprocess.run(["umount", disk.root, snapshot.root], check=True)
        shutil.copyfile(disk.image_path, snapshot.image_path)
        disk.mount_image()
        snapshot.mount_image()

    def run_in_copy(command):
        script = f"mount --bind {snapshot.root} {disk.root}; cd {owner.root}; {command}"
        script = f"{create_machine('clone')}; {script}"
        Directory(".").run_shell(f"unshare --mount bash -ec {shlex.quote(script)}")

    if is_idle:
        command = "git stash -qu" if "idle_stash" in sys.argv else "git clean -qf"
        run_in_copy(f"cdg sync; {command}; cdg sync")
        output = owner.run_shell("cdg sync").stdout
        return ("earlier = 1\n", not IS_CONTROL), (
            owner.read_file("earlier.py"),
            "a clone of this machine" in output and "cdg switch main" in output,
        )
    owner.write_file("report.py", "total = 0\n")
    owner.replace_text("app.py", "compute(3)", "estimate(3)")
    owner.run_shell(f"cdg sync; cdg clone {THREAD} {follower.root}")
    run_in_copy("cdg sync; git stash -qu; cdg sync")
    owner.run_shell("cdg sync")
    follower.run_shell("cdg sync")
    return {
        "owner_branch": "main",
        "follower_text": "total = 0\n",
        "has_earlier": "earlier" in sys.argv,
    }, {
        "has_earlier": follower.read_file("earlier.py") is not None,
        "owner_branch": owner.read_json("cdg status")["branch"],
        "follower_text": follower.read_file("report.py"),
    }


run_comparison(compute_results)
