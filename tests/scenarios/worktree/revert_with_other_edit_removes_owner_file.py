"""A guest's `git revert -n` and `git commit -a` must not remove the owner's file.

The guest has a recorded, uncommitted edit of another file. --control omits it.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell("seq 9 > new.txt")
    sync_directories(owner, guest)
    guest.run_shell("git add .; git commit -qm work")
    if not IS_CONTROL:
        guest.run_shell("echo 'guest = 1' >> app.py")
    guest.run_shell("cdg sync; sleep 0.1; git revert -n HEAD; sleep 0.1; git commit -qam revert")
    sync_directories(guest, owner)
    return ["app.py", "new.txt"], owner.run_shell("ls").stdout.split()


run_comparison(compute_results)
