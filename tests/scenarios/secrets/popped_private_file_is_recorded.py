"""A private file must stay unrecorded if git stashes it before a scan, and writes it after one.

The file predates the thread, and is moved into the checkout. --control scans before the stash too.
With `unscanned`, no scan runs between the stash and the pop.
"""

# /// cases
# default = { duration_s = 2 }
# unscanned = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"echo private > ../notes.txt; sleep 0.1; cdg init --thread {THREAD}")
    scan = "cdg status" if IS_CONTROL else "true"
    later_scan = "true" if "unscanned" in sys.argv else "cdg status"
    checkout.run_shell(f"mv ../notes.txt .; {scan}; git stash -qu; {later_scan}; git stash pop -q")
    return "", checkout.run_shell("cdg show HEAD:notes.txt", check=False).stdout


run_comparison(compute_results)
