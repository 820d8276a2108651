"""A stale save that `cdg lsp` reports must keep a teammate's change.

The owner commits a received change, and then saves an outdated buffer by a rename, with `cdg
lsp` and no git command after the save. The deletion of the teammate's line must be held, and
the guest must stay on the branch. --control omits the commit.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import os
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.language_client import LanguageClient


def compute_results():
    owner, guest = create_shared_checkouts()
    editor = LanguageClient(owner, "app.py")
    editor.replace_buffer("typed = 1\n" + editor.text)
    guest.replace_text("app.py", "value_20 =", "teammate = 1\nvalue_20 =")
    sync_directories(guest, owner)
    if not IS_CONTROL:
        owner.run_shell("git commit -qam work")
    time.sleep(2)
    owner.write_file("app.py.tmp", editor.text)
    os.rename(owner.root / "app.py.tmp", owner.root / "app.py")
    editor.send_notification("didSave")
    sync_directories(owner, guest)
    branch = guest.read_json("cdg status")["branch"]
    return (1, "main"), (guest.read_file("app.py").count("teammate"), branch)


run_comparison(compute_results)
