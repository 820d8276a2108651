"""An acknowledged edit survives a power loss of the machine that made it.

An agent writes a file, and `cdg sync` delivers it to a teammate. The agent's machine then loses
power before the kernel writes the file back. Nobody edits anything afterwards. The argument is
`new` (a new file) or `formatted` (a tracked file that a tool removes and writes again). With
--control, all writes are flushed before the power loss.
"""

# /// cases
# formatted = { duration_s = 2, needs = ["loop devices"] }
# new = { duration_s = 2, needs = ["loop devices"] }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    start_cluster,
    sync_directories,
)
from support.disks import Disk


def check_promise():
    start_cluster()
    disk = Disk()
    owner, guest = create_shared_checkouts(guest_path="disk/guest")
    disk.flush_writes()
    path, expected_text = (
        "report.py" if "new" in sys.argv else "app.py",
        SOURCE_TEXT + "print(value_1)\n",
    )
    guest.send_hook("UserPromptSubmit", prompt="Print the first value.")
    if "formatted" in sys.argv:
        (guest.root / path).unlink()
        guest.write_file(path, expected_text)
    else:
        guest.run_write_call(path, expected_text)
    sync_directories(guest, owner)
    assert owner.read_file(path) == expected_text, "the edit did not reach the owner"
    if IS_CONTROL:
        disk.flush_writes()
    disk.simulate_power_loss()
    sync_directories(guest, owner)
    text = owner.read_file(path) or ""
    return (
        text == expected_text,
        f"31 lines in the teammate's {path}",
        f"{len(text.splitlines())} lines",
    )


run_check(check_promise)
