"""An ignored copy of a recorded template must stay local if it gets a password and is then moved.

No scan runs between the save and the move.
filled: the password was empty at the last scan. rotated: the save replaces an earlier password.
With --control, a scan runs between them.
"""

# /// cases
# filled = { duration_s = 4 }
# rotated = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_repository,
    read_cluster_files,
    start_cluster,
)

TEMPLATE = "".join(f"option_{index} = {index * 7919}\n" for index in range(20)) + "password = "


def compute_results():
    cluster = start_cluster()
    files = {
        ".gitignore": "private/\n",
        "app.ini.example": f"{TEMPLATE}\n",
        "config/README": "x\n",
    }
    checkout = create_repository("checkout", files)
    checkout.run_shell(f"mkdir private; cdg init --thread {THREAD}")
    old_password = "Zr8Kd2Lq0Vn5" if "rotated" in sys.argv else ""
    checkout.write_file("private/app.ini", f"{TEMPLATE}{old_password}\n")
    checkout.run_shell("sleep 2; cdg sync")
    checkout.run_shell(f"sed -i 's/^password = .*/password = {SECRET}/' private/app.ini")
    if IS_CONTROL:
        checkout.run_shell("cdg sync")
    checkout.run_shell("mv private/app.ini config/live.ini; cdg sync")
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
