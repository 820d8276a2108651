"""A guest's `git revert -n` and `git commit -a` must not remove the owner's file.

The guest has a recorded, uncommitted edit of another file. --control omits it.
`message`: the commit's message states the revert.
`loose`, `packed`: it does not, and the tree of the revert is such an object.
`rename`: as `packed`, and a save by a rename follows the revert.
"""

# /// cases
# loose = { duration_s = 3 }
# message = { duration_s = 3 }
# packed = { duration_s = 3 }
# rename = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results(variant):
    owner, guest = create_shared_checkouts()
    if variant == "loose":
        guest.run_shell("echo 'first = 1' >> app.py; git commit -qam first")
    owner.run_shell("seq 9 > new.txt")
    sync_directories(owner, guest)
    guest.run_shell("git add .; git commit -qm work")
    if not IS_CONTROL:
        guest.run_shell("echo 'guest = 1' >> app.py")
    guest.run_shell("cdg sync; sleep 0.1; git revert -n HEAD; sleep 0.1")
    if variant == "rename" and not IS_CONTROL:
        guest.run_shell("sed -i 12s/compute/guest/ app.py; sleep 0.1")
    guest.run_shell("git commit -qam " + ("revert" if variant == "message" else "work"))
    sync_directories(guest, owner)
    return ["app.py", "new.txt"], owner.run_shell("ls").stdout.split()


run_comparison(compute_results, sys.argv[1])
