"""Replacing a teammate's line by an unrelated one is held, as its twin is.

In the twin, `stale`, an outdated buffer inserts the same line there, and the hold is dropped.
With `next_thread`, an uncommitted merged line is replaced in a new thread, and that is held too.
--control replaces the line by an edit call, which is a proof.
"""

# /// cases
# default = { duration_s = 3 }
# stale = { duration_s = 3 }
# next_thread = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    THREAD,
    create_fork,
    create_repository,
    create_shared_checkouts,
    sync_directories,
)
from support.holds import accept_holds, assert_hold


def replace_in_next_thread():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").replace_text("app.py", "value_25 ", "merged_line\nvalue_25 ")
    checkout.run_shell("cdg merge fork; cdg init --thread shop/next")
    checkout.replace_text("app.py", "merged_line", "limit = 5")
    accept_holds(checkout)
    return False, "merged_line" in checkout.run_shell("cdg show HEAD:app.py").stdout


def compute_results():
    if "next_thread" in sys.argv:
        return replace_in_next_thread()
    owner, guest = create_shared_checkouts()
    published_text, saved_text = (
        SOURCE_TEXT.replace("value_25 ", f"{line}\nvalue_25 ")
        for line in ("merged_line", "limit = 5")
    )
    guest.write_file("app.py", published_text)
    sync_directories(guest, owner)
    is_stale = "stale" in sys.argv and not IS_CONTROL
    if IS_CONTROL:
        owner.run_edit_call("app.py", "merged_line", "limit = 5")
        sync_directories(owner, guest)
    else:
        if is_stale:
            owner.write_file("app.py", saved_text)
        else:
            owner.replace_text("app.py", "merged_line", "limit = 5")
        assert_hold(owner, guest, "app.py", saved_text, published_text, not is_stale)
    return is_stale, "merged_line" in guest.read_file("app.py")


run_comparison(compute_results)
