"""An owner's unlabelled git command changes no file of a guest that joined after its last sync.

The guest's announcement is on the host before the owner runs git.
With `recorded`, the owner records the discard before its next download, so the guest must leave.
--control syncs the owner after the guest has joined.
"""

# /// cases
# clean = { duration_s = 2 }
# apply = { duration_s = 2 }
# removal = { duration_s = 2 }
# recorded = { duration_s = 2 }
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
    "recorded": ("draft.txt", "echo draft > draft.txt", "git clean -qf; cdg status"),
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
    status = guest.read_json("cdg status")
    outcome = "held" if status["holds"] else "left" if status["branch"] != "main" else "silent"
    expected_outcome = "left" if sys.argv[1] == "recorded" and not IS_CONTROL else "held"
    return (expected_text, expected_outcome), (guest.read_file(path), outcome)


run_comparison(compute_results)
