"""A save that deletes a teammate's line and has another edit is held, as its twin is.

The twin, `stale`, is the same save from an outdated buffer, and drops the hold. With `undo`, the
save also undoes an edit that the person has saved since that line arrived.
--control deletes the line by an edit call, which is a proof.
"""

# /// cases
# default = { duration_s = 3 }
# undo = { duration_s = 3 }
# stale = { duration_s = 3 }
# "stale undo" = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import assert_hold


def compute_results():
    owner, guest = create_shared_checkouts()
    buffer_text = owner.read_file("app.py")
    guest.replace_text("app.py", "value_20 =", "teammate = 1\nvalue_20 =")
    sync_directories(guest, owner)
    published_text = "typed = 1\n" + guest.read_file("app.py")
    if IS_CONTROL:
        owner.run_edit_call("app.py", "teammate = 1\n", "")
        sync_directories(owner, guest)
        return SOURCE_TEXT, guest.read_file("app.py")
    if "undo" in sys.argv:
        owner.replace_text("app.py", "value_9", "renamed")
        owner.run_shell("cdg status")
        # While the guest follows, a return to git's text is held too.
        published_text = published_text.replace("value_9", "renamed")
    if "stale" not in sys.argv:
        buffer_text = owner.read_file("app.py").replace("teammate = 1\n", "")
    saved_text = "typed = 1\n" + buffer_text.replace("renamed", "value_9")
    owner.write_file("app.py", saved_text)
    assert_hold(owner, guest, "app.py", saved_text, published_text, "stale" not in sys.argv)
    return int("stale" in sys.argv), guest.read_file("app.py").count("teammate")


run_comparison(compute_results)
