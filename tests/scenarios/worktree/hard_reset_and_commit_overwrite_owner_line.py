"""A guest's hard reset, edit and commit must not change the owner's line.

--control omits the last commit.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "compute(3)", "compute(3, owner_argument=True)")
    sync_directories(owner, guest)
    guest.run_shell("git commit -qam work; cdg sync; sleep 0.1; git reset -q --hard HEAD~")
    guest.replace_text("app.py", "compute(3)", "compute(4)")
    if not IS_CONTROL:
        guest.run_shell("git commit -qam edit")
    sync_directories(guest, owner)
    return "value_3 = compute(3, owner_argument=True)", owner.read_file("app.py").splitlines()[2]


run_comparison(compute_results)
