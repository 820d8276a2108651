"""On a full client disk, reads work. A hook's failure appears in `cdg status`.

A checkout with a recorded edit is read after its disk has filled. With the argument `pending`,
it also has one unrecorded edit. With `exhausted`, the space of SQLite's shared memory files is
filled too. --control does not fill the disk.
"""

# /// cases
# default = { duration_s = 1, needs = ["loop devices"] }
# exhausted = { duration_s = 2, needs = ["loop devices"] }
# pending = { duration_s = 2, needs = ["loop devices"] }
# ///

import subprocess
import sys
import time

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, THREAD, create_repository
from support.disks import Disk

COMMANDS = ["cdg log", "cdg blame app.py", "cdg diff", "cdg status"]


def check_promise():
    disk = Disk()
    checkout = create_repository("disk/checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Print the first value.")
    checkout.run_write_call("app.py", SOURCE_TEXT + "print(value_1)\n")
    time.sleep(0.2)
    checkout.run_shell("; ".join(COMMANDS))
    if "pending" in sys.argv:
        checkout.replace_text("app.py", "compute(3)", "estimate(3)")
    if "exhausted" in sys.argv:
        checkout.run_shell("find .git/cdg -name '*-shm' -delete")
    for _ in range(0 if IS_CONTROL else 2):
        disk.flush_writes()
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
    results = {command: checkout.run_shell(command, check=False) for command in COMMANDS}
    errors = {
        command: result.stderr.strip()[:90]
        for command, result in results.items()
        if result.returncode
    }
    return not errors, "all 4 read commands succeed", errors or "that"


run_check(check_promise)
