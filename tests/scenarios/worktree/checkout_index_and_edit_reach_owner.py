"""A guest's `git checkout-index -f` and a later edit must not count as a stale save.

--control adds `-u`, with which git updates its index.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_4 ", "owner = 1\nvalue_4 ")
    sync_directories(owner, guest)
    guest.run_shell(f"sleep 0.1; git checkout-index -f {'-u' if IS_CONTROL else ''} app.py")
    guest.run_shell("sleep 0.1; sed -i '13a guest = 1' app.py")
    sync_directories(guest, owner)
    return 0, guest.read_file("app.py").count("owner")


run_comparison(compute_results)
