"""A merge of a Latin-1 stale save keeps the order of the lines, or is a conflict. --control uses
UTF-8.

The teammate indents a block, and the save edits one of its lines.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    create_shared_checkouts,
    sync_directories,
)


def compute_results():
    content = f"# café\n{SOURCE_TEXT}".encode("utf-8" if IS_CONTROL else "latin-1")
    owner, guest = create_shared_checkouts({"app.py": content})
    guest.run_shell("sed -i '5,20s/^/    /;28a teammate = 1' app.py")
    sync_directories(guest, owner)
    owner.write_file("app.py", content.replace(b"value_10", b"typed"))
    sync_directories(owner, guest)
    text = guest.read_file("app.py")
    has_conflict = bool(guest.read_json("cdg conflicts")["conflicts"])
    return True, has_conflict or text.index("typed") < text.index("value_11")


run_comparison(compute_results)
