"""A stale save of a moved file must not undo, or conflict with, its next move.

The owner moves the file again, or with `agent`, a shell call of the guest does.
--control saves the current text.
"""

# /// cases
# default = { duration_s = 3 }
# agent = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import list_held_paths


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.run_shell("sed -i '3a owner = 1' app.py; mv app.py second.py")
    sync_directories(owner, guest)
    text = guest.read_file("second.py") if IS_CONTROL else SOURCE_TEXT
    guest.write_file("second.py", text + "typed = 1\n")
    if "agent" in sys.argv:
        guest.send_hook("UserPromptSubmit", prompt="Rename the module")
        guest.run_shell_call("mv second.py third.py")
        # The rename overwrites a received one, so it is held.
        assert "third.py" in list_held_paths(guest), "the rename is not held"
        guest.run_shell("cdg resolve third.py")
    else:
        owner.run_shell("mv second.py third.py")
    sync_directories(owner, guest, owner)
    return (["third.py"], 0), (
        owner.run_shell("ls").stdout.split(),
        len(owner.read_json("cdg conflicts")["conflicts"]),
    )


run_comparison(compute_results)
