"""A stale save that undoes a received change must stay held when the checkout starts a new thread.

The first argument names the received change. With `committed`, the new thread imports it.
With `unscanned`, no scan precedes `cdg init`. With `published`, the save is accepted in the first
thread, and must not be held again. --control stays in the first thread.
"""

# /// cases
# "insertion committed" = { duration_s = 2 }
# "insertion uncommitted" = { duration_s = 2 }
# "insertion committed unscanned" = { duration_s = 2 }
# "insertion uncommitted unscanned" = { duration_s = 2 }
# "insertion committed published" = { duration_s = 2 }
# "insertion uncommitted conversation" = { duration_s = 3 }
# "creation committed" = { duration_s = 2 }
# "creation uncommitted" = { duration_s = 2 }
# "creation committed published" = { duration_s = 2 }
# "removal committed" = { duration_s = 2 }
# "removal uncommitted" = { duration_s = 2 }
# "removal committed published" = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, create_shared_checkouts, sync_directories
from support.holds import accept_holds, list_held_paths, read_branch_file

# The path, its text before the received change, and its text after it. None is an absent file.
PATH, STALE_TEXT, RECEIVED_TEXT = {
    "insertion": ("app.py", SOURCE_TEXT, SOURCE_TEXT.replace("value_20 ", "added = 1\nvalue_20 ")),
    "creation": ("new.py", None, "added = 1\n"),
    "removal": ("app.py", SOURCE_TEXT, None),
}[sys.argv[1]]


def write_version(directory, text):
    if text is None:
        (directory.root / PATH).unlink()
    else:
        directory.write_file(PATH, text)


def save_stale_version(owner):
    write_version(owner, STALE_TEXT)
    if "unscanned" not in sys.argv:
        assert list_held_paths(owner) == [PATH]
    if "published" in sys.argv:
        accept_holds(owner)


def start_thread(owner, name):
    if IS_CONTROL:
        return
    if "conversation" not in sys.argv:
        owner.run_shell(f"cdg init --thread shop/{name}")
        return
    previous_thread = owner.read_json("cdg status")["thread"]
    owner.send_hook("SessionEnd")
    owner.session = name
    owner.send_hook("UserPromptSubmit", prompt=name)
    assert owner.read_json("cdg status")["thread"] != previous_thread


def compute_results():
    owner, guest = create_shared_checkouts()
    if "conversation" in sys.argv:
        owner.run_shell("cdg enable")
        owner.send_hook("UserPromptSubmit", prompt="first")
        owner.send_hook("Stop")
    write_version(guest, RECEIVED_TEXT)
    sync_directories(guest, owner)
    if "committed" in sys.argv:
        owner.run_shell("git add -A; git commit -qm received")
    save_stale_version(owner)
    start_thread(owner, "second")

    def read_state():
        sync_directories(owner)
        return read_branch_file(owner, PATH), owner.read_file(PATH), list_held_paths(owner)

    states = [read_state()]
    start_thread(owner, "third")
    states.append(read_state())
    if "published" in sys.argv:
        return [(STALE_TEXT, STALE_TEXT, [])] * 2, states
    owner.run_shell(f"cdg resolve {PATH} --source HEAD")
    states.append(read_state())
    return [(RECEIVED_TEXT, STALE_TEXT, [PATH])] * 2 + [(RECEIVED_TEXT, RECEIVED_TEXT, [])], states


run_comparison(compute_results)
