"""A stale save at the new path must keep an edit that arrived together with the move.

--control syncs between the edit and the move.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_9 ", "owner = 1\nvalue_9 ")
    if IS_CONTROL:
        sync_directories(owner, guest)
    owner.run_shell("mv app.py moved.py")
    sync_directories(owner, guest)
    guest.write_file("moved.py", SOURCE_TEXT + "typed = 1\n")
    sync_directories(guest, owner)
    return 1, owner.read_file("moved.py").count("owner")


run_comparison(compute_results)
