"""A guest's `git stash -u` must not delete the owner's text.

The guest stashes the owner's uncommitted file, and writes an unrelated file at that path before
a scan. The guest stays on the branch, and the owner's text is deleted from the owner's disk.
--control scans in between.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts()
    text = "The owner's design notes\nwith a second line\n"
    owner.write_file("notes.md", text)
    sync_directories(owner, guest)
    guest.run_shell("git stash -qu" + "; cdg status" * IS_CONTROL)
    guest.write_file("notes.md", "Something unrelated\n")
    sync_directories(guest, owner)
    return text, owner.read_file("notes.md")


run_comparison(compute_results)
