"""A guest's `git restore --source` of a symlink must not change the owner's.

--control runs `git diff` first.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell("ln -s old link")
    sync_directories(owner, guest)
    guest.run_shell("git add link; git commit -qm link")
    owner.run_shell("ln -sfn new link")
    sync_directories(owner, guest)
    guest.run_shell("sleep 0.1; " + "git diff; " * IS_CONTROL + "git restore --source HEAD link")
    sync_directories(guest, owner)
    return "new", str((owner.root / "link").readlink())


run_comparison(compute_results)
