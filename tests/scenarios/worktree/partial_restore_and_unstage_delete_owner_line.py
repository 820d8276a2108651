"""A guest's partial restore of a file that it then unstages must not delete the owner's line.

--control leaves the file staged.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell("seq 40 > new.txt")
    sync_directories(owner, guest)
    guest.run_shell("git add new.txt; cdg sync")
    owner.run_shell("sed -i -e '1i owner_first' -e '30a owner_second' new.txt")
    sync_directories(owner, guest)
    guest.run_shell("sleep 0.1; git restore -p", input_text="y\nn\n")
    if not IS_CONTROL:
        guest.run_shell("git restore --staged new.txt")
    sync_directories(guest, owner)
    return 2, owner.read_file("new.txt").count("owner")


run_comparison(compute_results)
