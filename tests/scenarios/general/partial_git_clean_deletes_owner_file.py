"""A guest's `git clean` must not delete files of the owner.

`partial`: the guest cleans one untracked directory between two `git status` commands, which
--control omits. `noatime`: the guest runs `git clean -fd` on a noatime mount; --control mounts
with relatime.
"""

# /// cases
# noatime = { duration_s = 1 }
# partial = { duration_s = 5 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_shared_checkouts, start_cluster, sync_directories


def compute_results():
    start_cluster()
    if "noatime" in sys.argv:
        Directory(".").run_shell(
            f"mkdir guest; mount -t tmpfs -o {'relatime' if IS_CONTROL else 'noatime'} tmpfs guest"
        )
        command = "git clean -fd"
    else:
        command = (
            "git clean -fd pricing"
            if IS_CONTROL
            else "git status; sleep 2; git clean -fd pricing; sleep 2; git status"
        )
    owner, guest = create_shared_checkouts()
    files = {
        "pricing/discount.py": "RATE = 5\n",
        "pricing/tax.py": "TAXES = {}\n",
        "shipping.py": "def get_cost():\n    return 7\n",
    }
    for path, text in files.items():
        owner.write_file(path, text)
    sync_directories(owner, guest)
    time.sleep(0.1)
    guest.run_shell(command)
    sync_directories(guest, owner)
    return list(files), [path for path in files if owner.read_file(path)]


run_comparison(compute_results)
