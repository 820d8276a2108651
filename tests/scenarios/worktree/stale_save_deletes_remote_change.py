"""Saving an outdated buffer must not delete a teammate's change.

The buffer has no edit of its own. With --control it has one.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    buffer_text = guest.read_file("app.py")
    owner.replace_text("app.py", "value_2 =", "RETRY_COUNT = 3\nvalue_2 =")
    sync_directories(owner, guest)
    assert "RETRY_COUNT" in guest.read_file("app.py"), "the guest lacks the remote change"
    guest.write_file("app.py", buffer_text + ("TIMEOUT_S = 10\n" if IS_CONTROL else ""))
    sync_directories(guest, owner)
    return {"has_change": True}, {"has_change": "RETRY_COUNT" in owner.read_file("app.py")}


run_comparison(compute_results)
