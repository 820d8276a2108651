"""A guest's `git revert -n` and `git commit` must not delete a file in the owner's checkout.

No hook reports the commands. --control runs them as an agent's shell call.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

TEXT = "total = 0\n"


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.write_file("report.py", TEXT)
    sync_directories(owner, guest)
    guest.run_shell("git add -A; git commit -qm snapshot")
    sync_directories(guest)
    run_command = guest.run_shell_call if IS_CONTROL else guest.run_shell
    run_command("git revert -n HEAD; git commit -qm revert")
    sync_directories(guest, owner)
    return TEXT, owner.read_file("report.py")


run_comparison(compute_results)
