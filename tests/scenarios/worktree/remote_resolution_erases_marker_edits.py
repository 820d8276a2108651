"""Text that is saved between conflict markers must survive another directory's resolution.

With the argument `switch`, the trigger is `cdg switch` to another branch and back.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import create_fork, create_shared_checkouts, sync_directories

SAVED_LINE = "combined = merge_rates(owner_rate, guest_rate)\n"


def check_marker_edits():
    owner, guest = create_shared_checkouts()
    create_fork(owner, "other")
    owner.replace_text("app.py", "compute(5)", "owner_rate(5)")
    guest.replace_text("app.py", "compute(5)", "guest_rate(5)")
    sync_directories(guest, owner, guest)
    owner.run_shell("cdg conflicts --markers")
    owner.replace_text("app.py", "=======\n", SAVED_LINE + "=======\n")
    sync_directories(owner)
    if "switch" in sys.argv and not IS_CONTROL:
        owner.run_shell("cdg switch other; cdg switch main", check=False)
    else:
        lines = guest.read_file("app.py").splitlines(keepends=True)
        # The control edits a line outside the conflict.
        lines[24 if IS_CONTROL else 4] = "value_5 = guest_rate(5)\n"
        guest.write_file("app.py", "".join(lines))
        sync_directories(guest, owner)
    is_kept = SAVED_LINE in owner.read_file("app.py")
    warnings = owner.read_json("cdg status")["warnings"]
    return (
        is_kept,
        "the saved line is in the owner's app.py",
        f"present={is_kept}, warnings={warnings}",
    )


run_check(check_marker_edits)
