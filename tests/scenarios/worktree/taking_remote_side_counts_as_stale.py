"""Resolving a sync conflict with the teammate's text gives that text.

The owner deletes a line to which the guest appends. With `revised`, the resolution extends that
line. The twin, `stale`, saves an outdated buffer instead. All are held.
--control takes the owner's side.
"""

# /// cases
# default = { duration_s = 2 }
# revised = { duration_s = 2 }
# stale = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    sync_directories,
)
from support.holds import assert_hold


def compute_results():
    line = "value_5 = compute(5)\n"
    own, remote = SOURCE_TEXT.replace(line, ""), SOURCE_TEXT.replace(line, line[:-1] + " + fee\n")
    owner, guest = create_shared_checkouts()
    owner.write_file("app.py", own)
    guest.write_file("app.py", remote)
    sync_directories(guest, owner, guest)
    assert owner.read_json("cdg conflicts")["conflicts"]
    resolution = own if IS_CONTROL else remote
    if "revised" in sys.argv:
        resolution = resolution.replace("fee", "fee * 2")
    if "stale" in sys.argv:
        resolution = SOURCE_TEXT.replace(line, "limit = 100\n")
    merged_text = guest.read_file("app.py")
    owner.write_file("app.py", resolution)
    assert_hold(owner, guest, "app.py", resolution, merged_text, "stale" not in sys.argv)
    if "stale" in sys.argv:
        return 1, guest.read_file("app.py").count("fee")
    return resolution.splitlines()[4:6], guest.read_file("app.py").splitlines()[4:6]


run_comparison(compute_results)
