"""`cdg verify` exits with status 1 only if history is damaged.

The trigger is a full disk, with a store whose last process was killed before it saved snapshots.
--control leaves free space.
"""

import os
import signal
import subprocess

from support.case import IS_CONTROL, run_check
from support.stores import fill_file_system, mount_tmpfs, open_replica, run_cdg


def check_promise():
    disk = mount_tmpfs("disk", 8)
    with open_replica("disk/store") as replica:
        replica.create_file("a.txt", "")
        replica.edit_file("a.txt", [(index // 2, 0, "x") for index in range(3000)])
        os.kill(replica.get_process_id(), signal.SIGKILL)
    subprocess.run(["rm", "-rf", disk / "store/snapshots"], check=True)
    if not IS_CONTROL:
        fill_file_system(disk)
    result = run_cdg("verify", "--store", disk / "store")
    return (
        result.returncode != 1,
        "a status other than 1 for intact history",
        f"status {result.returncode}: {(result.stderr or result.stdout).strip()!r}",
    )


run_check(check_promise)
