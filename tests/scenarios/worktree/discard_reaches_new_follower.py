"""An owner's unlabelled git command changes no file of a guest that joined after its last sync.

The guest's announcement is on the host before the owner runs git.
--control syncs the owner after the guest has joined.
"""

# /// cases
# clean = { duration_s = 2, failure = "got None" }
# apply = { duration_s = 2, failure = "got 'first.n'" }
# removal = { duration_s = 2, failure = "got 'first.n'" }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)

# The path, the owner's shared change, and the git command that discards it.
CASES = {
    "clean": ("draft.txt", "echo draft > draft.txt", "git clean -qf"),
    "apply": ("notes.txt", "echo second >> notes.txt", "git diff | git apply -R"),
    "removal": ("notes.txt", "rm notes.txt", "git checkout-index -af"),
}


def compute_results():
    path, edit_command, git_command = CASES[sys.argv[1]]
    start_cluster()
    owner = create_repository("owner", {"notes.txt": "first\n"})
    guest = clone_repository(owner, "guest")
    owner.run_shell(f"cdg init --thread {THREAD}; {edit_command}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .; cdg sync")
    expected_text = guest.read_file(path)
    assert expected_text == owner.read_file(path), f"the guest has not received {path}"
    if IS_CONTROL:
        sync_directories(owner)
    owner.run_shell(git_command)
    sync_directories(owner, guest)
    return expected_text, guest.read_file(path)


run_comparison(compute_results)
