"""A stale save with its own edit must keep a teammate's change, also with format on save.

A teammate changes a call. The user saves an outdated buffer with a new line, and the editor
reformats the whitespace of all lines. The teammate's change is reverted in every checkout,
without a warning. --control omits the formatting. With `split`, the teammate changes an
argument, and the editor splits that line.
"""

# /// cases
# default = { duration_s = 3 }
# split = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories

CALL = "result = compute(first_argument, second_argument)\n"
SPLIT_CALL = "result = compute(\n    first_argument,\n    second_argument,\n)\n"


def compute_results(source_text, change, formatting):
    owner, guest = create_shared_checkouts({"app.py": source_text})
    guest.replace_text("app.py", *change)
    sync_directories(guest, owner)
    text = "typed = 1\n" + source_text
    owner.write_file("app.py", text if IS_CONTROL else text.replace(*formatting))
    sync_directories(owner, guest)
    return 1, guest.read_file("app.py").count("teammate")


if "split" in sys.argv:
    run_comparison(
        compute_results, SOURCE_TEXT + CALL, ("second_argument", "teammate"), (CALL, SPLIT_CALL)
    )
else:
    run_comparison(compute_results, SOURCE_TEXT, ("compute(20)", "teammate(20)"), (" = ", "="))
