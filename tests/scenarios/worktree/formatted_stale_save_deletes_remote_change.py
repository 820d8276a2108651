"""A stale save with its own edit must keep a teammate's change, also with format on save.

A teammate changes a call. The user saves an outdated buffer with a new line, and the editor
reformats the whitespace of all lines. The teammate's change is reverted in every checkout,
without a warning. --control omits the formatting.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.replace_text("app.py", "compute(20)", "teammate(20)")
    sync_directories(guest, owner)
    text = "typed = 1\n" + SOURCE_TEXT
    owner.write_file("app.py", text if IS_CONTROL else text.replace(" = ", "="))
    sync_directories(owner, guest)
    return 1, guest.read_file("app.py").count("teammate")


run_comparison(compute_results)
