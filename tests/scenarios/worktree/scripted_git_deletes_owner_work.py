"""A guest's call that runs git through a script must not delete the owner's work.

The argument selects the call's other commands. --control omits them.
"""

# /// cases
# clean = { duration_s = 3 }
# recreation = { duration_s = 3 }
# restore = { duration_s = 3 }
# staged_edit = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {
    "clean": ("git clean -fd", "rm -rf build && sh ../script.sh"),
    "restore": ("git checkout -- .", "sh ../script.sh; cat app.py; git add -A"),
    "staged_edit": ("git checkout -- .", "sh ../script.sh; sed -i 3d app.py; git add -A"),
    "recreation": ("git clean -fd", "sh ../script.sh; echo guest > new.py"),
}


def compute_results(variant):
    script, command = COMMANDS[variant]
    owner, guest = create_shared_checkouts()
    owner.run_shell("echo owner | tee -a app.py new.py")
    sync_directories(owner, guest)
    guest.write_file("../script.sh", f"sleep 0.1; {script}")
    guest.send_hook("UserPromptSubmit", prompt="Clean up")
    guest.run_shell_call("sh ../script.sh" if IS_CONTROL else command)
    sync_directories(guest, owner)
    return 2, owner.run_shell("cat *.py").stdout.count("owner")


run_comparison(compute_results, sys.argv[1])
