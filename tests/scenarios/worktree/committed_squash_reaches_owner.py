"""A guest's `git merge --squash` or `git cherry-pick -n` does not change the owner's files.

The guest commits the result before any scan. With --control, a scan precedes the commit.
"""

# /// cases
# squash = { duration_s = 3 }
# cherry_pick = { duration_s = 3 }
# edited = { duration_s = 3, failure = 'got .*12 topic' }
# overlapping = { duration_s = 3, failure = 'got .*12 topic' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

SQUASH = "git merge -q --squash topic"
# The committed edit of the branch, and the guest's command.
CASES = {
    "squash": ("28s/$/ main/", SQUASH),
    "cherry_pick": ("28s/$/ main/", "git cherry-pick -n topic"),
    "edited": ("28s/$/ main/", f"{SQUASH}; sed -i '20s/$/ edit/' list.txt"),
    "overlapping": ("28s/$/ main/; 7s/$/ topic/", SQUASH),
}


def compute_results(variant):
    edit, command = CASES[variant]
    text = "".join(f"{number}\n" for number in range(1, 31))
    owner, guest = create_shared_checkouts({"list.txt": text})
    guest.run_shell(
        """git worktree add -q -b topic ../topic; cd ../topic
        sed -i '3s/$/ topic/' list.txt; git commit -qam first
        sed -i '7s/$/ topic/; 12s/$/ topic/' list.txt; git commit -qam second"""
    )
    guest.run_shell(f"sed -i '{edit}' list.txt; cdg sync; git commit -qam edit")
    sync_directories(guest, owner)
    expected = owner.read_file("list.txt")
    guest.run_shell(f"{command}; {'cdg status' if IS_CONTROL else 'true'}; git commit -qam merged")
    sync_directories(guest, owner)
    return expected, owner.read_file("list.txt")


run_comparison(compute_results, sys.argv[1])
