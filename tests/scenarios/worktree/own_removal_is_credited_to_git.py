"""A removal by `git rm` or `rm` is its caller's, also if an unmerged git branch removes that file.

git_rm: An agent runs `git rm`. rm: It runs `rm` and `git status`. `cdg revert` must restore the
file. With --control, the unmerged branch removes another file.
"""

# /// cases
# git_rm = { duration_s = 2, failure = 'got status 0, old.py is missing' }
# rm = { duration_s = 2, failure = 'got status 0, old.py is missing' }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository

COMMANDS = {"git_rm": "git rm -q old.py", "rm": "rm old.py; git status"}


def check_revert():
    checkout = create_repository("checkout", {"old.py": "old = 1\n", "other.py": "other = 2\n"})
    checkout.run_shell(
        f"git switch -qc cleanup; git rm -q {'other.py' if IS_CONTROL else 'old.py'}; "
        f"git commit -qm cleanup; git switch -q -; cdg init --thread {THREAD}"
    )

    def run_calls():
        checkout.run_edit_call("app.py", "compute(5)", "inlined(5)")
        checkout.run_shell_call(COMMANDS[sys.argv[1]])

    result = checkout.run_cdg("revert", checkout.run_prompt("Inline it", run_calls), check=False)
    has_file = checkout.read_file("old.py") is not None
    return (
        has_file,
        "old.py is restored",
        f"status {result.returncode}, old.py is {'restored' if has_file else 'missing'}, "
        f"{result.stdout + result.stderr!r}",
    )


run_check(check_revert)
