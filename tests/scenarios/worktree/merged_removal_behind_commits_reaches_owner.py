"""A guest's `git merge` of a removal must not delete the owner's file, however many commits follow.

No scan runs between the merge and 210 later commits. With --control, there are 20.
"""

# /// cases
# default = { duration_s = 8 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({"billing.py": "total = 1\n"})
    guest.run_shell(
        "git worktree add -qb other ../other; git -C ../other rm -q billing.py; "
        "git -C ../other commit -qm removal; git worktree remove ../other; cdg sync"
    )
    guest.run_shell(
        f"git merge -q other; for index in $(seq {20 if IS_CONTROL else 210}); do "
        "git commit -q --allow-empty -m $index; done"
    )
    sync_directories(guest, owner)
    return [], owner.run_shell("git status --short").stdout.splitlines()


run_comparison(compute_results)
