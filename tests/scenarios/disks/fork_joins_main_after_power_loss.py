"""An interrupted `cdg fork` takes effect whole or not at all, and does not change the parent's
files.

The power fails at each fsync of `cdg fork` in turn. After the restart, `cdg sync` runs in the
fork and in the parent. With --control, the command is killed at the same points, without a power
loss.
"""

import itertools
import shutil

from support.case import IS_CONTROL, run_check
from support.directories import Directory, create_repository, start_cluster, sync_directories
from support.disks import Disk, format_kill_prefix


def read_files(directory):
    return {path.name: path.read_text() for path in directory.root.glob("[a-z]*")}


def check_promise():
    start_cluster()
    disk = Disk()
    for fsync_number in itertools.count(1):
        parent, fork = (
            create_repository("disk/run/parent", {"lib.py": "import os\n"}),
            Directory("disk/run/fork"),
        )
        parent.run_shell(f"cdg init --thread shop/task-{fsync_number}")
        parent.replace_text("app.py", "compute(3)", "estimate(3)")
        parent.run_shell("cdg sync")
        expected_files = read_files(parent)
        disk.flush_writes()
        if (
            parent.run_shell(
                f"{format_kill_prefix(fsync_number)} cdg fork ../fork", check=False
            ).returncode
            == 0
        ):
            assert fsync_number > 1, "strace did not interrupt the command"
            return True, "an unchanged parent, and a complete fork or none", "that"
        assert fsync_number < 200, "cdg fork never succeeds"
        if not IS_CONTROL:
            disk.simulate_power_loss()
        if fork.root.exists() and fork.run_shell("cdg sync", check=False).returncode == 0:
            fork_files = read_files(fork)
            fork.write_file("experiment.py", "draft = True\n")
            sync_directories(fork, parent)
            if [read_files(parent), fork_files] != [expected_files] * 2:
                print(fork.run_shell("cdg status").stdout)
                return (
                    False,
                    f"{sorted(expected_files)} in both directories",
                    f"{sorted(read_files(parent))} in the parent and {sorted(fork_files)} in "
                    f"the fork, at fsync {fsync_number}",
                )
        shutil.rmtree(disk.root / "run")


run_check(check_promise)
