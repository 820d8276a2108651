"""A `git rm` that is committed together with an edit must reach a guest.

--control scans before the commit.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell("echo plan > PLAN.md; git add PLAN.md; git commit -qm plan")
    sync_directories(owner, guest)
    if "watcher" in sys.argv:
        owner.start_watcher()
    owner.replace_text("app.py", "value_4 ", "feature = 1\nvalue_4 ")
    scan = "cdg status; " if IS_CONTROL else ""
    owner.run_shell(f"git rm -q PLAN.md; {scan}git commit -qam feature")
    sync_directories(owner, guest)
    return ("main", None), (guest.read_json("cdg status")["branch"], guest.read_file("PLAN.md"))


run_comparison(compute_results)
