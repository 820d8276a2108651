"""A call's `sed -i` that undoes an edit reaches the owner, although a program and git follow it.

With `redirection`, only `2>&1` and git follow it. --control omits `git status`.
"""

# /// cases
# default = { duration_s = 3 }
# redirection = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.send_hook("UserPromptSubmit", prompt="Debug the application")
    guest.run_shell_call("echo debug >> app.py")
    sync_directories(guest, owner)
    suffix = "2>&1" if "redirection" in sys.argv else "&& python3 -c pass"
    guest.run_shell_call(f"sed -i /debug/d app.py {suffix}" + " && git status" * (not IS_CONTROL))
    sync_directories(guest, owner)
    return 0, owner.read_file("app.py").count("debug")


run_comparison(compute_results)
