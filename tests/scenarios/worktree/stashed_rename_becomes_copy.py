"""A teammate's edit follows a rename that git has stashed and restored before a scan.

--control omits the stash.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    stash = "true" if IS_CONTROL else "git stash -qu; git stash pop -q"
    owner.run_shell(f"mv app.py moved.py; {stash}; cdg status")
    guest.run_shell("echo marker >> app.py")
    sync_directories(guest, owner)
    return ["moved.py"], owner.run_shell("grep -l marker *.py").stdout.split()


run_comparison(compute_results)
