"""A stale save after a move must not undo a concurrent deletion, or with `blame`, change a cause.

--control omits the move.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.send_hook("UserPromptSubmit", prompt="Enable debugging")
    owner.run_edit_call("app.py", "value_4 ", "debug = True\nvalue_4 ")
    sync_directories(owner, guest)
    path = "app.py" if IS_CONTROL else "moved.py"
    if not IS_CONTROL:
        owner.run_shell("mv app.py moved.py")
    sync_directories(owner, guest)
    if "blame" not in sys.argv:
        owner.replace_text(path, "debug = True\n", "")
        sync_directories(owner)
    guest.write_file(path, SOURCE_TEXT + "typed = 1\n")
    sync_directories(guest, owner)
    if "blame" in sys.argv:
        return True, "Enable debugging" in owner.run_shell(f"cdg blame {path}:4:1").stdout
    return 0, owner.read_file(path).count("debug")


run_comparison(compute_results)
