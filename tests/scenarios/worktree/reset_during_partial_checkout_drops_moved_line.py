"""A committed line that the owner has moved must stay in one file after a guest's reset.

An edit call delays the update of the line's old file. --control syncs again before the reset.
With `restore`, the guest runs `git restore .` instead.
"""

# /// cases
# default = { duration_s = 3 }
# restore = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

LINE = "value_3 = compute(3)\n"


def compute_results():
    owner, guest = create_shared_checkouts({"other.py": "other = 1\n"})
    owner.replace_text("app.py", LINE, "")
    owner.replace_text("other.py", "other", LINE + "other")
    sync_directories(owner)
    tool_input = {"file_path": str(guest.root / "app.py"), "old_string": "x", "new_string": "y"}
    guest.run_tool_call("Edit", tool_input, lambda: guest.run_shell("cdg sync", check=False))
    if IS_CONTROL:
        sync_directories(guest)
    guest.run_shell(f"git {'restore .' if 'restore' in sys.argv else 'reset --hard'}; cdg sync")
    return 1, guest.run_shell("cat app.py other.py").stdout.count(LINE)


run_comparison(compute_results)
