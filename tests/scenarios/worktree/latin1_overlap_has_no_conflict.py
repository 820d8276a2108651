"""Concurrent changes of one line of a Latin-1 file are listed as a hold. --control uses UTF-8.

`stale`: by a stale save. `call`: by an `Edit` call during which the teammate's change arrives.
"""

# /// cases
# call = { duration_s = 2 }
# stale = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    sync_directories,
)
from support.holds import list_held_paths


def compute_results():
    content = f"# café\n{SOURCE_TEXT}RATE = 7\n".encode("utf-8" if IS_CONTROL else "latin-1")
    owner, guest = create_shared_checkouts({"app.py": content})
    guest.write_file("app.py", b"teammate = 1\n" + content.replace(b"RATE = 7", b"RATE = 8"))
    sync_directories(guest)

    def save_file():
        sync_directories(owner)
        owner.write_file("app.py", content.replace(b"RATE = 7", b"RATE = 9"))

    if "call" in sys.argv:
        edit = {"old_string": "RATE = 7", "new_string": "RATE = 9"}
        owner.run_tool_call("Edit", {"file_path": str(owner.root / "app.py"), **edit}, save_file)
    else:
        save_file()
    sync_directories(owner, guest)
    rates = [directory.read_file("app.py").splitlines()[-1] for directory in (owner, guest)]
    return (["app.py"], ["RATE = 9", "RATE = 8"]), (list_held_paths(guest), rates)


run_comparison(compute_results)
