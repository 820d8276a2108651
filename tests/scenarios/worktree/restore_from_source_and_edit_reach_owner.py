"""A guest's `git restore --source` and a later edit leave the evidence of a stale save.

The twin, `stale`, runs `sed -i` and saves an outdated buffer. For both, the deletion of the owner's
line is held, and the guest's new line is shared. --control runs neither command.
"""

# /// cases
# default = { duration_s = 3 }
# stale = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import assert_hold


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_4 ", "owner = 1\nvalue_4 ")
    sync_directories(owner, guest)
    is_stale = "stale" in sys.argv
    if not IS_CONTROL:
        command = "sed -i s/value_9/ninth/" if is_stale else "git restore --source HEAD"
        guest.run_shell(f"sleep 0.1; {command} app.py; sleep 0.1")
    saved_text, published_text = (
        text.replace("value_14 ", "guest = 1\nvalue_14 ")
        for text in (SOURCE_TEXT, owner.read_file("app.py"))
    )
    guest.write_file("app.py", saved_text)
    guest.run_shell("sleep 0.1; git commit -qam work")
    assert_hold(guest, owner, "app.py", saved_text, published_text, not is_stale)
    text = owner.read_file("app.py")
    return (int(is_stale), 1), (text.count("owner"), text.count("guest"))


run_comparison(compute_results)
