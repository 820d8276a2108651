"""A stale save of a Latin-1 file is held whole, and so misplaces no line.

The teammate indents a block, and the save edits one of its lines. The twin, `accept`, is a
deliberate save of the same bytes. --control saves before the teammate's change arrives, which is a
conflict.
"""

# /// cases
# default = { duration_s = 3 }
# accept = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import list_held_paths


def compute_results():
    content = f"# café\n{SOURCE_TEXT}".encode("latin-1")
    owner, guest = create_shared_checkouts({"app.py": content})
    guest.run_shell("sed -i '5,20s/^/    /;28a teammate = 1' app.py")
    sync_directories(guest, *[owner] * (not IS_CONTROL))
    contents = [content.replace(b"value_10", b"typed"), (guest.root / "app.py").read_bytes()]
    owner.write_file("app.py", contents[0])
    sync_directories(owner, guest)
    if IS_CONTROL:
        return 1, len(guest.read_json("cdg conflicts")["conflicts"])

    def read_contents():
        return [(directory.root / "app.py").read_bytes() for directory in (owner, guest)]

    assert read_contents() == contents, "a held change has altered a disk"
    assert list_held_paths(guest) == ["app.py"], "the teammate does not list the hold"
    should_accept = "accept" in sys.argv
    owner.run_shell("cdg resolve app.py" + ("" if should_accept else " --source HEAD"))
    sync_directories(owner, guest)
    return True, read_contents() == [contents[not should_accept]] * 2


run_comparison(compute_results)
