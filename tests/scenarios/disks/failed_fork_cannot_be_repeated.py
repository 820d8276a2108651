"""A full disk refuses a write and changes nothing; the write succeeds when space returns.

`cdg fork` fails because its destination is full, and is repeated after space returns. --control
does not fill the disk.
"""

import subprocess

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository
from support.disks import Disk


def check_promise():
    disk, parent = Disk(), create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    command = f"cdg fork {disk.root}/experiment"
    if not IS_CONTROL:
        for _ in range(2):
            subprocess.run(
                [
                    "dd",
                    "if=/dev/zero",
                    f"of={disk.root}/filler",
                    "bs=4k",
                    "oflag=append",
                    "conv=notrunc",
                ],
                capture_output=True,
            )
            disk.flush_writes()
        assert parent.run_shell(command, check=False).returncode != 0, (
            "the fork succeeded on a full disk"
        )
        (disk.root / "filler").unlink()
    result = parent.run_shell(command, check=False)
    return (
        result.returncode == 0,
        "the repeated `cdg fork` succeeds",
        result.stderr.strip() or "that",
    )


run_check(check_promise)
