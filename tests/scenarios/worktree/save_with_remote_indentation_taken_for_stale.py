"""A save that keeps a teammate's indentation is not stale.

--control omits the added line.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_3 ", "    value_3 ")
    debug_lines = "print(a)\nprint(b)\nprint(c)\n"
    owner.replace_text("app.py", "value_21 ", debug_lines + "value_21 ")
    sync_directories(owner, guest)
    guest.replace_text("app.py", debug_lines, "")
    if not IS_CONTROL:
        guest.replace_text("app.py", "value_13 ", "guest = 1\nvalue_13 ")
    sync_directories(guest, owner)
    return 0, guest.read_file("app.py").count("print")


run_comparison(compute_results)
