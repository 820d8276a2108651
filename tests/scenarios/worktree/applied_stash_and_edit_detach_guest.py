"""An edit after `git stash apply`, or with `keep_index` after `git stash -k`, must be shared.

--control omits the stash.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({"VERSION": "1.0\n"})
    guest.run_shell("echo 1.1 > VERSION; git add -u; cdg sync; sleep 0.1")
    if not IS_CONTROL:
        guest.run_shell(
            "git stash -k" if "keep_index" in sys.argv else "git stash; git stash apply"
        )
    guest.write_file("VERSION", "1.2\n")
    sync_directories(guest, owner)
    return ("main", "1.2\n"), (guest.read_json("cdg status")["branch"], owner.read_file("VERSION"))


run_comparison(compute_results)
