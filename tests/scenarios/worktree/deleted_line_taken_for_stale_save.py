"""A save that deletes a teammate's line and has another edit must delete that line.

With `undo`, it also undoes an edit that the person has saved since that line arrived.
--control deletes the line in a save of its own.
"""

# /// cases
# default = { duration_s = 2, failure = 'got 1$' }
# undo = { duration_s = 2, failure = 'got 1$' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.replace_text("app.py", "value_20 =", "teammate = 1\nvalue_20 =")
    sync_directories(guest, owner)
    if "undo" in sys.argv:
        owner.replace_text("app.py", "value_9", "renamed")
        owner.run_shell("cdg status")
    if IS_CONTROL:
        owner.run_shell("sed -i /teammate/d app.py; cdg status")
    owner.write_file("app.py", "typed = 1\n" + SOURCE_TEXT)
    sync_directories(owner, guest)
    return 0, guest.read_file("app.py").count("teammate")


run_comparison(compute_results)
