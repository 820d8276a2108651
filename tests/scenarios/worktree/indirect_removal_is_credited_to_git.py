"""A call's removal must be reverted, also if an unmerged git branch removes that file too.

The call removes old.py by a script, by a wildcard, or by `git rm` and a commit.
person: a guest removes it without an agent, and the owner must receive that.
With --control, the unmerged branch removes another file.
"""

# /// cases
# script = { duration_s = 2, failure = 'got .0, None.' }
# wildcard = { duration_s = 2, failure = 'got .0, None.' }
# committed = { duration_s = 2, failure = 'got .0, None.' }
# person = { duration_s = 4, failure = 'expected None; got .old = 1' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    create_repository,
    create_shared_checkouts,
    sync_directories,
)

FILES = {"old.py": "old = 1\n", "other.py": "other = 2\n", "tidy.sh": "git rm -q old.py\n"}
COMMANDS = {
    "script": "sh tidy.sh",
    "wildcard": "rm old.*; git status",
    "committed": "git rm -q old.py; git commit -qm tidy",
}
BRANCH_COMMAND = (
    f"git switch -qc cleanup; git rm -q {'other.py' if IS_CONTROL else 'old.py'}; "
    "git commit -qm cleanup; git switch -q -"
)


def compute_results():
    if "person" in sys.argv:
        owner, guest = create_shared_checkouts(FILES)
        guest.run_shell(f"{BRANCH_COMMAND}; cdg sync; git rm -q old.py")
        sync_directories(guest, owner)
        return None, owner.read_file("old.py")
    checkout = create_repository("checkout", FILES)
    checkout.run_shell(f"{BRANCH_COMMAND}; cdg init --thread {THREAD}")

    def run_calls():
        checkout.run_edit_call("app.py", "compute(5)", "inlined(5)")
        checkout.run_shell_call(COMMANDS[sys.argv[1]])

    result = checkout.run_cdg("revert", checkout.run_prompt("Inline it", run_calls), check=False)
    return (0, FILES["old.py"]), (result.returncode, checkout.read_file("old.py"))


run_comparison(compute_results)
