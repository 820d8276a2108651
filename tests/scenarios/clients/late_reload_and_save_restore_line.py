"""A late reload that a save follows directly must not undo a teammate's change.

It is the twin of a user who types the reloaded text, as in `typing_taken_for_late_reload`: the
editor sends the same notifications. Both are held. With `reload` the user drops the hold, and with
`typed` accepts it. --control reports the change before the second remote change.
"""

# /// cases
# reload = { duration_s = 3 }
# typed = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_hold
from support.language_client import LanguageClient


def compute_results(variant):
    owner, guest = create_shared_checkouts()
    editor = LanguageClient(owner, "app.py")
    guest.replace_text("app.py", "value_20 =", "teammate = 1\nvalue_20 =")
    sync_directories(guest, owner)
    reloaded_text = owner.read_file("app.py")
    if IS_CONTROL:
        editor.replace_buffer(reloaded_text)
    guest.replace_text("app.py", "teammate = 1", "teammate = 2")
    sync_directories(guest, owner)
    if not IS_CONTROL:
        editor.replace_buffer(reloaded_text)
    owner.run_shell("sleep 1.5")
    editor.save_buffer()
    is_typed = variant == "typed"
    assert_hold(owner, guest, "app.py", reloaded_text, guest.read_file("app.py"), is_typed)
    lines = guest.read_file("app.py").splitlines()
    return [f"teammate = {1 if is_typed else 2}"], [line for line in lines if "teammate" in line]


run_comparison(compute_results, sys.argv[1])
