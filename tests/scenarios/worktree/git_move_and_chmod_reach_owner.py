"""A move by a guest's git must not change the owner's checkout, also if `chmod` follows.

`stash`: it undoes the owner's move. `pull`: it pulls a move. --control omits `chmod`.
"""

# /// cases
# pull = { duration_s = 3 }
# stash = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import clone_repository, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({"run.sh": "echo first\necho second\n"})
    if "pull" in sys.argv:
        other = clone_repository(owner, "other")
        other.run_shell("git mv run.sh upstream.sh; git commit -qm move")
        command = "git pull -q ../other HEAD"
    else:
        owner.run_shell("mv run.sh deploy.sh")
        command = "git stash -u"
    sync_directories(owner, guest)
    expected = owner.run_shell("ls").stdout.split()
    guest.run_shell(f"sleep 0.1; {command}; sleep 0.1")
    if not IS_CONTROL:
        guest.run_shell("chmod +x *.sh")
    sync_directories(guest, owner)
    return expected, owner.run_shell("ls").stdout.split()


run_comparison(compute_results)
