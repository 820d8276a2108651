"""A guest's edit is not labelled as git's although it gives a staged value.

It replaces the owner's word, so it reaches the owner once it is accepted.
--control omits `git status`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_hold


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_3 ", "final ")
    sync_directories(owner, guest)
    guest.run_shell("git add -A; cdg sync")
    owner.run_shell("sed -i 's/final/trial/;20a more = 1' app.py")
    sync_directories(owner, guest)
    guest.run_shell("sleep 0.1; sed -i s/trial/final/ app.py; sleep 0.1")
    if not IS_CONTROL:
        guest.run_shell("git status")
    texts = [directory.read_file("app.py") for directory in (guest, owner)]
    assert_hold(guest, owner, "app.py", *texts, True)
    return 1, owner.read_file("app.py").count("final")


run_comparison(compute_results)
