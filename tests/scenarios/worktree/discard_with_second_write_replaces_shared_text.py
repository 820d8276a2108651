"""A guest's `git clean` must not replace the owner's copy of an uncommitted file, although the
guest writes that path again before the next scan. --control scans after `git clean`.
"""

# /// cases
# default = { duration_s = 2, failure = 'got .first draft' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.write_file("draft.txt", "first\n")
    sync_directories(guest, owner)
    guest.run_shell("git clean -qf")
    if IS_CONTROL:
        guest.run_shell("cdg status")
    guest.write_file("draft.txt", "first draft\n")
    sync_directories(guest, owner)
    return "first\n", owner.read_file("draft.txt")


run_comparison(compute_results)
