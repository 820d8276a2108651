"""A stale save that `cdg lsp` reports must keep a teammate's change.

After a teammate's line arrives, the user runs `sed -i` on another line (or a formatter, or a
second editor), and then saves the outdated buffer with `cdg lsp`. The line is deleted in every
checkout, without a warning. --control omits `sed`. With `no_lsp`, the editor reports nothing.
With `adjacent`, `sed` edits the line after the teammate's.
"""

# /// cases
# default = { duration_s = 3 }
# no_lsp = { duration_s = 3 }
# "no_lsp adjacent" = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.language_client import LanguageClient


def compute_results():
    owner, guest = create_shared_checkouts()
    text = "typed = 1\n" + owner.read_file("app.py")
    editor = None if "no_lsp" in sys.argv else LanguageClient(owner, "app.py")
    if editor:
        editor.replace_buffer(text)
    guest.replace_text("app.py", "value_20 =", "teammate = 1\nvalue_20 =")
    sync_directories(guest, owner)
    if not IS_CONTROL:
        line_number = 20 if "adjacent" in sys.argv else 9
        owner.run_shell(f"sed -i s/value_{line_number}/renamed/ app.py; cdg status")
    if editor:
        editor.save_buffer()
    else:
        owner.write_file("app.py", text)
    sync_directories(owner, guest)
    return 1, guest.read_file("app.py").count("teammate")


run_comparison(compute_results)
