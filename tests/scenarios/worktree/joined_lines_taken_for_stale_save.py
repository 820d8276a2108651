"""A save that keeps a teammate's moved brace is not stale, although it joins those lines.

--control does not join them.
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
    owner, guest = create_shared_checkouts({"a.js": SOURCE_TEXT + "if (a) {\n  f();\n}\ng();\n"})
    received = "if (a) {\n  f();\n  g();\n}\n"
    guest.write_file("a.js", SOURCE_TEXT + received)
    sync_directories(guest, owner)
    prefix, saved = (
        "typed = 1\n" + SOURCE_TEXT,
        received if IS_CONTROL else "if (a) { f(); g(); }\n",
    )
    owner.write_file("a.js", prefix + saved)
    sync_directories(owner, guest)
    return saved, guest.read_file("a.js").removeprefix(prefix)


run_comparison(compute_results)
