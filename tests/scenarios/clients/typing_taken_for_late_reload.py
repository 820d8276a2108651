"""An edit with `cdg lsp` is recorded although a teammate has made and undone an equal one.

The buffer is not reloaded. The teammate adds a line and deletes it with another edit; the user then
types that line and saves. That is the twin of a late reload, so the save stays on disk and is held.
--control lets the teammate add another line.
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
from support.holds import accept_holds, assert_hold
from support.language_client import LanguageClient


def compute_results():
    owner, guest = create_shared_checkouts()
    editor, line = LanguageClient(owner, "app.py"), "import os\n"
    guest.write_file("app.py", ("import re\n" if IS_CONTROL else line) + SOURCE_TEXT)
    sync_directories(guest, owner)
    guest.write_file("app.py", SOURCE_TEXT + "teammate = 1\n")
    accept_holds(guest)  # The deletion returns those lines to git's text.
    sync_directories(guest, owner)
    editor.replace_buffer(line + SOURCE_TEXT)
    editor.save_buffer()
    assert_hold(owner, guest, "app.py", line + SOURCE_TEXT, guest.read_file("app.py"), True)
    return 1, guest.read_file("app.py").count(line)


run_comparison(compute_results)
