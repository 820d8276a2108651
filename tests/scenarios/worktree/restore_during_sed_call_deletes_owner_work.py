"""A guest's `git restore` during a call with `sed -i` must not delete the owner's work.

`script`: a script of the call runs git. `person`: the user does while the call runs.
`stash`: the user runs `git stash`. --control edits with `echo`.
"""

# /// cases
# person = { duration_s = 3 }
# script = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_20 ", "owner = 1\nvalue_20 ")
    sync_directories(owner, guest)
    edit = "echo trial >> app.py" if IS_CONTROL else "sed -i s/value_4/trial/ app.py"
    guest.send_hook("UserPromptSubmit", prompt="Try a change")
    if "script" in sys.argv:
        guest.write_file("../benchmark.sh", "sleep 0.1; git restore .\n")
        guest.run_shell_call(f"{edit} && sh ../benchmark.sh")
    else:
        command = "git stash" if "stash" in sys.argv else "git restore app.py"
        guest.run_shell_call(f"{edit} && sleep 0.1", lambda: guest.run_shell(command))
    sync_directories(guest, owner)
    return 1, owner.read_file("app.py").count("owner")


run_comparison(compute_results)
