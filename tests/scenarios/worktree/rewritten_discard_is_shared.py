"""A guest's `git clean` of its own file is held, although the guest then writes that path again.

In the twin, `overwritten`, the guest replaces the file without git.
--control scans after `git clean`.
"""

# /// cases
# default = { duration_s = 2, failure = 'got .second' }
# overwritten = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.run_shell("echo first > draft.txt; cdg sync")
    is_overwritten = "overwritten" in sys.argv
    guest.run_shell("rm draft.txt" if is_overwritten else "git clean -qf")
    if IS_CONTROL and not is_overwritten:
        guest.run_shell("cdg status")
    guest.write_file("draft.txt", "second\n")
    sync_directories(guest, owner)
    return "second\n" if is_overwritten else "first\n", owner.read_file("draft.txt")


run_comparison(compute_results)
