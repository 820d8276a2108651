"""A stale save must keep a teammate's change although it edits the same lines.

Both checkouts have edited one line, and the guest has added another. The owner's editor misses
the sync, and saves further edits of its own line and the next. --control edits a distant line.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    buffer = SOURCE_TEXT.replace("compute(9)", "compute(9) + own")
    owner.write_file("app.py", buffer)
    guest.replace_text("app.py", "compute(9)\n", "compute(9) + tax\nfee = load_fee()\n")
    sync_directories(guest, owner)
    if not IS_CONTROL:
        buffer = buffer.replace("own", "own + mine")
    line = f"compute({22 if IS_CONTROL else 10})"
    owner.write_file("app.py", buffer.replace(line, line + " + more"))
    sync_directories(owner, guest)
    return [True, True], [word in guest.read_file("app.py") for word in ("tax", "load_fee")]


run_comparison(compute_results)
