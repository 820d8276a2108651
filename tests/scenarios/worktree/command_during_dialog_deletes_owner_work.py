"""A guest's change during a call's permission dialog must not delete the owner's edit.

With `sed`, the person runs `git restore`. With `edit`, the person saves an outdated buffer that
has the proposed change. A scan follows before the call is denied. --control omits the call.
"""

# /// cases
# edit = { duration_s = 2 }
# sed = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories

CALLS = {
    "sed": ("Bash", {"command": "sed -i s/value_9/renamed/ app.py"}),
    "edit": ("Edit", {"file_path": "app.py", "old_string": "value_9", "new_string": "renamed"}),
}


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_20 =", "owner_line = 1\nvalue_20 =")
    sync_directories(owner, guest)
    name, tool_input = CALLS[sys.argv[1]]
    if not IS_CONTROL:
        guest.send_hook("PreToolUse", tool_name=name, tool_input=tool_input, tool_use_id="t1")
    if name == "Bash":
        guest.run_shell("sleep 0.1; git restore .")
    else:
        guest.write_file("app.py", SOURCE_TEXT.replace("value_9", "renamed"))
    sync_directories(guest)
    guest.send_hook("Stop")
    sync_directories(guest, owner)
    return True, "owner_line" in owner.read_file("app.py")


run_comparison(compute_results)
