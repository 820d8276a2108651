"""Saving one side of a sync conflict must clear it.

The owner deletes the line before the guest's edit, and then saves the guest's text.
With `uncommitted`, that save returns a line to the text of HEAD, so its hold is accepted.
--control saves the owner's text, and accepts its hold.
"""

# /// cases
# default = { duration_s = 2 }
# uncommitted = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import accept_holds


def compute_results():
    own = SOURCE_TEXT.replace("value_5 = compute(5)\n", "")
    remote = SOURCE_TEXT.replace("value_6", "renamed")
    owner, guest = create_shared_checkouts()
    owner.write_file("app.py", own)
    guest.write_file("app.py", remote)
    sync_directories(guest, owner)
    assert owner.read_json("cdg conflicts")["conflicts"]
    if "uncommitted" not in sys.argv:
        owner.run_shell("git commit -qam merged; cdg status")
    owner.write_file("app.py", own if IS_CONTROL else remote)
    if IS_CONTROL or "uncommitted" in sys.argv:
        accept_holds(owner)
    sync_directories(owner)
    return 0, len(owner.read_json("cdg conflicts")["conflicts"])


run_comparison(compute_results)
