"""A call's `sed -i` that undoes an edit loses nothing, although a program and git follow it.

`git status` makes it a twin of `git restore`, which `restore` runs. For both, no disk changes, the
guest is told that it has left the branch, and an edit call after `cdg switch` shares the change.
With `redirection`, only `2>&1` and git follow it. --control omits `git status`, so that the
`sed -i` is held.
"""

# /// cases
# default = { duration_s = 3 }
# redirection = { duration_s = 3 }
# restore = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import accept_holds, assert_departure


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.send_hook("UserPromptSubmit", prompt="Debug the application")
    guest.run_shell_call("echo debug >> app.py")
    sync_directories(guest, owner)
    suffix = "2>&1" if "redirection" in sys.argv else "&& python3 -c pass"
    command = "git restore" if "restore" in sys.argv else "sed -i /debug/d"
    guest.run_shell_call(f"{command} app.py {suffix}" + " && git status" * (not IS_CONTROL))
    if IS_CONTROL and "restore" not in sys.argv:
        accept_holds(guest)
    else:
        assert_departure(guest, owner, "app.py")
        guest.run_edit_call("app.py", "debug\n", "")
    sync_directories(guest, owner)
    return 0, owner.read_file("app.py").count("debug")


run_comparison(compute_results)
