"""Replacing one's own line after a switch away and back is recorded as it was saved.

A buffer from the other branch can leave the same bytes, so the change is held until it is accepted.
--control omits the switches.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository
from support.holds import accept_holds


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg fork ../fork")
    owner.replace_text("app.py", "value_4 ", "raise NotImplementedError\nvalue_4 ")
    owner.run_shell("cdg status" if IS_CONTROL else "cdg switch fork; cdg switch main")
    owner.replace_text("app.py", "raise NotImplementedError", "limit = 5")
    if not IS_CONTROL:
        accept_holds(owner)
    return 0, owner.run_shell("cdg show HEAD:app.py").stdout.count("raise")


run_comparison(compute_results)
