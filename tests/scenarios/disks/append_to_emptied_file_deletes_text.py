"""An append to a file that a power loss has emptied must not delete its text elsewhere.

The hooks before the call have recognized the loss. --control syncs before the call.
With `no_hook`, a person appends before any scan.
"""

# /// cases
# default = { duration_s = 3, needs = ["loop devices"] }
# no_hook = { duration_s = 3, needs = ["loop devices"] }
# ///

import sys

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.disks import Disk


def compute_results():
    disk = Disk()
    owner, guest = create_shared_checkouts(owner_path="disk/owner")
    disk.flush_writes()
    owner.run_shell("rm app.py; echo 'new text' > app.py; touch other; sync other .")
    disk.simulate_power_loss()
    require_trigger(owner.read_file("app.py") == "", "the power loss did not empty app.py")
    if IS_CONTROL:
        sync_directories(owner)
    command = "echo 'appended = 1' >> app.py"
    if "no_hook" in sys.argv:
        owner.run_shell(command)
    else:
        owner.send_hook("UserPromptSubmit", prompt="Append a line")
        owner.run_shell_call(command)
    sync_directories(owner, guest)
    return {"guest_has_text": True}, {"guest_has_text": "value_3 " in guest.read_file("app.py")}


run_comparison(compute_results)
