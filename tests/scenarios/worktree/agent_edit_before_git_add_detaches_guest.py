"""A guest's call that undoes the owner's change and runs `git add` shares that edit.

The argument selects the program. --control uses `rm` instead.
"""

# /// cases
# find = { duration_s = 3 }
# patch = { duration_s = 3, needs = ["patch"] }
# script = { duration_s = 3, failure = 'got 2$' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {
    "patch": "git diff app.py | patch -R app.py",
    "find": "rm -rf build; find . -name 'new*' -delete",
    "script": "rm -rf build; python3 -c 'import os; os.remove(\"new.py\")'",
}


def compute_results(variant):
    owner, guest = create_shared_checkouts()
    owner.run_shell("echo owner | tee -a app.py new.py")
    sync_directories(owner, guest)
    guest.send_hook("UserPromptSubmit", prompt="Clean up")
    guest.run_shell_call(("rm new.py" if IS_CONTROL else COMMANDS[variant]) + "; git add -A")
    sync_directories(guest, owner)
    return 1, owner.run_shell("cat *.py").stdout.count("owner")


run_comparison(compute_results, sys.argv[1])
