"""A guest's git command must not remove the owner's file, also after a denied `rm` call.

The guest's agent proposes `rm -r legacy`, and the user denies it, so no hook follows. The user then
runs a git command that removes legacy/old.py. With --control, the denied call names another path.
"""

# /// cases
# squash = { duration_s = 4 }
# restore = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {"squash": "git merge -q --squash cleanup", "restore": "git restore --source cleanup ."}


def compute_results():
    owner, guest = create_shared_checkouts({"legacy/old.py": "old = 1\n", "legacy/api.py": "a\n"})
    guest.run_shell(
        "git switch -qc cleanup; git rm -q legacy/old.py; git commit -qm cleanup; git switch -q -"
    )
    sync_directories(guest, owner)
    guest.send_hook("UserPromptSubmit", prompt="Clean up")
    tool_input = {"command": "rm -r build" if IS_CONTROL else "rm -r legacy"}
    guest.send_hook("PreToolUse", tool_name="Bash", tool_use_id="call-1", tool_input=tool_input)
    guest.run_shell(COMMANDS[sys.argv[1]])
    guest.send_hook("UserPromptSubmit", prompt="Run the tests")
    guest.send_hook("Stop")
    sync_directories(guest, owner)
    return "old = 1\n", owner.read_file("legacy/old.py")


run_comparison(compute_results)
