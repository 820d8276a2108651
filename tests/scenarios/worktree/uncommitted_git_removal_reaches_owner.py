"""A guest's git command that only removes a file, and keeps HEAD, must not delete the owner's.

The other git branch removes billing.py. With --control it also edits app.py, and the guest then
leaves the branch, as documented.
"""

# /// cases
# squash = { duration_s = 3 }
# restore = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {"squash": "git merge -q --squash other", "restore": "git restore --source other ."}


def compute_results():
    owner, guest = create_shared_checkouts({"billing.py": "total = 1\n"})
    edit_command = "echo 'last = 1' >> ../other/app.py;" if IS_CONTROL else ""
    guest.run_shell(
        f"git worktree add -qb other ../other; git -C ../other rm -q billing.py; {edit_command} "
        "git -C ../other commit -qam removal; git worktree remove ../other; cdg sync"
    )
    guest.run_shell(COMMANDS[sys.argv[1]])
    sync_directories(guest, owner)
    return [], owner.run_shell("git status --short").stdout.splitlines()


run_comparison(compute_results)
