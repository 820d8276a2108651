"""A held change that a teammate's concurrent change overrides must become a conflict.

The guest replaces received binary files, or with `rename` renames them. The owner changes the same
files concurrently. Random IDs select each winner. A hold that wins stays open, and is accepted.
--control accepts all holds first.
"""

# /// cases
# default = { duration_s = 2 }
# rename = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import accept_holds, list_held_paths

FILE_COUNT = 12
IS_RENAME = "rename" in sys.argv


def change_files(directory, old_name, new_name):
    for index in range(FILE_COUNT):
        if IS_RENAME:
            directory.run_shell(f"mv {old_name}{index}.png {new_name}{index}.png")
        else:
            directory.write_file(f"base{index}.png", b"\xff" + f"{new_name}{index}".encode())
        directory.run_shell("cdg status")


def read_state(directory):
    conflicts = directory.read_json("cdg conflicts")["conflicts"]
    return [conflict["kind"] for conflict in conflicts], list_held_paths(directory)


def compute_results():
    files = {f"base{index}.png": bytes([0xFF, index]) for index in range(FILE_COUNT)}
    owner, guest = create_shared_checkouts(files)
    change_files(owner, "base", "first")
    sync_directories(owner, guest)
    change_files(guest, "first", "guest")
    assert len(list_held_paths(guest)) >= FILE_COUNT, "a change of the guest is not held"
    if IS_CONTROL:
        accept_holds(guest)
    change_files(owner, "first", "owner")
    sync_directories(owner, guest)
    if list_held_paths(guest):
        accept_holds(guest)
    sync_directories(guest, owner)
    owner.run_shell("diff -r -x .git . ../guest")
    expected = (["rename" if IS_RENAME else "binary"] * FILE_COUNT, [])
    return [expected] * 2, [read_state(owner), read_state(guest)]


run_comparison(compute_results)
