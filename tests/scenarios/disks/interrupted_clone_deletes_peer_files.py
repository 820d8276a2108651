"""A failed `cdg clone` continues when repeated, and joining a thread records no edit.

The power fails at each fsync of `cdg clone` in turn. After the restart the command is repeated,
and the clone and the owner's checkout are synced. With --control, the command is killed at the
same points, without a power loss.
"""

import itertools
import shutil

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)
from support.disks import Disk, format_kill_prefix


def list_paths(directory):
    return sorted(path.name for path in directory.root.glob("*.py"))


def check_promise():
    start_cluster()
    disk, owner = (
        Disk(),
        create_repository(
            "owner", {f"module_{index}.py": f"size = {index}\n" for index in range(19)}
        ),
    )
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.replace_text("app.py", "compute(3)", "estimate(3)")
    owner.run_shell("cdg sync")
    expected_paths, clone = list_paths(owner), Directory("disk/clone")
    expected, clone_command = (
        "20 files in the owner's checkout and in the clone",
        f"cdg clone {THREAD} {clone.root}",
    )
    for fsync_number in itertools.count(1):
        disk.flush_writes()
        if (
            Directory("home")
            .run_shell(f"{format_kill_prefix(fsync_number)} {clone_command}", check=False)
            .returncode
            == 0
        ):
            assert fsync_number > 1, "strace did not interrupt the command"
            return True, expected, "that"
        assert fsync_number < 200, "cdg clone never succeeds"
        if not IS_CONTROL:
            disk.simulate_power_loss()
        Directory("home").run_shell(clone_command, check=False)
        sync_directories(clone, owner)
        if [list_paths(owner), list_paths(clone)] != [expected_paths] * 2:
            return (
                False,
                expected,
                f"{len(list_paths(owner))} and {len(list_paths(clone))}, at fsync {fsync_number}",
            )
        shutil.rmtree(clone.root)


run_check(check_promise)
