"""A guest's staged edit of a teammate's new file is not git's if its object is old or packed.

It replaces the teammate's value, so the first edit is held and accepted.

`repeated`: the guest returns a value to one that it staged earlier; --control uses a third value.
`packed`: `git gc` follows the commit before a scan; --control omits `git gc`.
"""

# /// cases
# packed = { duration_s = 4 }
# repeated = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_hold


def compute_results(variant):
    owner, guest = create_shared_checkouts()
    owner.run_shell("seq -f 'item_%g = 0' 20 > new.py")
    sync_directories(owner, guest)

    def stage_value(value):
        guest.run_shell(f"sleep 1; sed -i '7s/=.*/= {value}/' new.py; sleep 1; git add -A")

    def accept_value():
        texts = [directory.read_file("new.py") for directory in (guest, owner)]
        assert_hold(guest, owner, "new.py", *texts, True)

    if variant == "repeated":
        stage_value("first" if IS_CONTROL else "guest")
        accept_value()
        stage_value("second")
        sync_directories(guest, owner)
    stage_value("guest")
    if variant == "packed":
        guest.run_shell("git commit -qm work" + ("" if IS_CONTROL else "; git gc -q"))
        accept_value()
    sync_directories(guest, owner)
    return 1, owner.read_file("new.py").count("guest")


run_comparison(compute_results, sys.argv[1])
