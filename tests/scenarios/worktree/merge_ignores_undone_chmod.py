"""A merge applies a fork's undo of a `chmod` that a guest had also made.

A fork and a guest both make a file executable, and the owner receives both changes. The fork then
clears the bit, and the owner merges it again. The result may depend on random IDs, so several
threads are tried. --control omits the guest's `chmod`.
With `unmerged`, the fork undoes its change before any merge, so the guest's stays.
"""

# /// cases
# default = { duration_s = 8 }
# unmerged = { duration_s = 8 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_shared_checkouts, sync_directories


def compute_results():
    executable_count = 0
    for index in range(10):
        owner, guest = create_shared_checkouts(
            {}, f"owner-{index}", f"guest-{index}", f"shop/task-{index}"
        )
        fork = create_fork(owner, f"fork-{index}")
        for directory in [fork] if IS_CONTROL else [fork, guest]:
            directory.run_shell_call("chmod +x app.py")
        if "unmerged" not in sys.argv:
            owner.run_shell(f"cdg merge fork-{index}")
        sync_directories(guest, owner)
        fork.run_shell_call("chmod -x app.py")
        owner.run_shell(f"cdg merge fork-{index}")
        executable_count += bool((owner.root / "app.py").stat().st_mode & 0o100)
    expected_count = 10 if "unmerged" in sys.argv and not IS_CONTROL else 0
    return {"executable_count": expected_count}, {"executable_count": executable_count}


run_comparison(compute_results)
