"""A stale save must keep the edit that arrived with a second remote move.

--control omits the first move.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    path = "app.py"
    if not IS_CONTROL:
        path = "second.py"
        owner.run_shell("mv app.py second.py")
        sync_directories(owner, guest)
    owner.run_shell(f"mv {path} third.py")
    owner.replace_text("third.py", "value_9 ", "owner = 1\nvalue_9 ")
    sync_directories(owner, guest)
    guest.write_file("third.py", SOURCE_TEXT + "typed = 1\n")
    sync_directories(guest, owner)
    return 1, owner.read_file("third.py").count("owner")


run_comparison(compute_results)
