"""A stale save must keep a teammate's change, or list a conflict.

A source file has one Latin-1 byte. A stale save with its own edit deletes the teammate's line
in every checkout, with no warning and no conflict. --control uses UTF-8.
With `adjacent`, the save's edit is at the position of the teammate's line. With `moved`, the
user moves the file before the save, with no scan between.
"""

# /// cases
# default = { duration_s = 3 }
# adjacent = { duration_s = 3 }
# moved = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories


def compute_results():
    content = f"# caf\u00e9\n{SOURCE_TEXT}".encode("utf-8" if IS_CONTROL else "latin-1")
    owner, guest = create_shared_checkouts({"app.py": content})
    guest.write_file("app.py", content + b"teammate = 1\n")
    sync_directories(guest, owner)
    line = b"typed = 1\n"
    path = "moved.py" if "moved" in sys.argv else "app.py"
    (owner.root / "app.py").rename(owner.root / path)
    owner.write_file(path, content + line if "adjacent" in sys.argv else line + content)
    sync_directories(owner, guest)
    has_conflict = bool(guest.read_json("cdg conflicts")["conflicts"])
    return True, has_conflict or "teammate" in guest.read_file(path)


run_comparison(compute_results)
