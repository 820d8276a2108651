"""A guest's `git restore --source` and a later edit must not count as a stale save.

With `stale`, `sed -i` and a stale save leave the same evidence, and need the opposite result.
--control omits `--source`.
"""

# /// cases
# default = { duration_s = 3, failure = '''got \(1, 1\)''' }
# stale = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_4 ", "owner = 1\nvalue_4 ")
    sync_directories(owner, guest)
    command, expected = f"git restore {'' if IS_CONTROL else '--source HEAD'}", (0, 0)
    if "stale" in sys.argv:
        command, expected = "sed -i s/value_9/ninth/", (1, 1)
    guest.run_shell(f"sleep 0.1; {command} app.py; sleep 0.1")
    guest.write_file("app.py", SOURCE_TEXT.replace("value_14 ", "guest = 1\nvalue_14 "))
    guest.run_shell("sleep 0.1; git commit -qam work")
    sync_directories(guest, owner)
    return expected, (
        guest.read_file("app.py").count("owner"),
        owner.read_file("app.py").count("guest"),
    )


run_comparison(compute_results)
