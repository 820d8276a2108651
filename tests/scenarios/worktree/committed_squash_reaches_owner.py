"""A guest's `git merge --squash` or `git cherry-pick -n` does not change the owner's files.

The guest commits the result before any scan. If no blob ID labels it, it is held, as is its twin
`typed`, in which the guest types one of the merged lines. Other committed edits are shared.
With --control, a scan precedes the commit.
"""

# /// cases
# squash = { duration_s = 3 }
# cherry_pick = { duration_s = 3 }
# edited = { duration_s = 3 }
# edited_cherry_pick = { duration_s = 3 }
# overlapping = { duration_s = 3 }
# renamed = { duration_s = 3 }
# deleted_branch = { duration_s = 3 }
# typed = { duration_s = 3 }
# unrelated = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_hold

SQUASH = "git merge -q --squash topic"
EDIT = "sed -i '20s/$/ edit/' list.txt"
MAIN_EDIT = "sed -i '28s/$/ main/' list.txt"
# The committed change of the branch, and the guest's command.
CASES = {
    "squash": (MAIN_EDIT, SQUASH),
    "cherry_pick": (MAIN_EDIT, "git cherry-pick -n topic"),
    "edited": (MAIN_EDIT, f"{SQUASH}; {EDIT}"),
    "edited_cherry_pick": (MAIN_EDIT, f"git cherry-pick -n topic; {EDIT}"),
    "overlapping": ("sed -i '28s/$/ main/; 7s/$/ topic/' list.txt", SQUASH),
    "renamed": ("git mv list.txt moved.txt", SQUASH),
    "deleted_branch": (MAIN_EDIT, f"{SQUASH}; git worktree remove ../topic; git branch -qD topic"),
    "typed": (MAIN_EDIT, "sed -i '12s/$/ topic/' list.txt"),
    "unrelated": (MAIN_EDIT, EDIT),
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
    guest.run_shell(f"{edit}; cdg sync; git commit -qam edit")
    sync_directories(guest, owner)
    path = "moved.txt" if variant == "renamed" else "list.txt"
    expected = owner.read_file(path)
    guest.run_shell(f"{command}; {'cdg status' if IS_CONTROL else 'true'}; git commit -qam merged")
    if variant == "unrelated" or (variant == "typed" and IS_CONTROL):
        expected = guest.read_file(path)
    elif variant not in ("squash", "cherry_pick") and not IS_CONTROL:
        saved_text = guest.read_file(path)
        assert_hold(guest, owner, path, saved_text, expected, should_accept=variant == "typed")
        expected = saved_text if variant == "typed" else expected
    sync_directories(guest, owner)
    return expected, owner.read_file(path)


run_comparison(compute_results, sys.argv[1])
