"""A stale save that deletes a received line must stay held when the checkout starts a new thread.

The line is committed, so the new thread imports it. --control saves after `cdg init`.
"""

# /// cases
# default = { duration_s = 2, failure = 'got \(False, \[\]\)' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import list_held_paths, read_branch_file


def save_stale_buffer(owner):
    owner.write_file("app.py", SOURCE_TEXT + "saved = 1\n")
    assert list_held_paths(owner) == ["app.py"]


def compute_results():
    owner, guest = create_shared_checkouts()
    guest.run_edit_call("app.py", "value_20 ", "received = 1\nvalue_20 ")
    sync_directories(guest, owner)
    owner.run_shell("git commit -qam received")
    if not IS_CONTROL:
        save_stale_buffer(owner)
    owner.run_shell("cdg init --thread shop/next")
    if IS_CONTROL:
        save_stale_buffer(owner)
    sync_directories(owner)
    has_line = "received = 1\n" in read_branch_file(owner, "app.py")
    return (True, ["app.py"]), (has_line, list_held_paths(owner))


run_comparison(compute_results)
