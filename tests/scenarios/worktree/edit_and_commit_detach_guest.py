"""A guest's edit and commit must reach the owner, since git has written no file.

With `moved` or `new`, the guest undoes the commit by `git reset --soft`. With `reused`, the file
has a path of an earlier commit. --control omits the git commands after the edit.
"""

# /// cases
# moved = { duration_s = 3 }
# new = { duration_s = 3 }
# reused = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMIT = "git add -A; git commit -qm work"


def compute_results(variant):
    owner, guest = create_shared_checkouts()
    path = "app.py" if variant == "reused" else "main.py"
    owner.run_shell("seq 20 > main.py" if variant == "new" else "mv app.py main.py")
    sync_directories(owner, guest)
    if variant == "reused":
        owner.run_shell("seq 20 > draft.py")
        sync_directories(owner, guest)
        guest.run_shell(f"{COMMIT}; cdg sync")
        owner.run_shell("mv draft.py app.py")
        sync_directories(owner, guest)
    guest.run_shell(f"sleep 0.1; echo 'guest = 1' >> {path}; sleep 0.1")
    if not IS_CONTROL:
        guest.run_shell(COMMIT if variant == "reused" else f"{COMMIT}; git reset --soft HEAD~")
    sync_directories(guest, owner)
    return 1, (owner.read_file(path) or "").count("guest")


run_comparison(compute_results, sys.argv[1])
