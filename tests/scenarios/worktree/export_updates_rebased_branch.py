"""An export must not succeed on a branch that an aborted rebase then resets.

The argument is the directory of the rebase. --control aborts it before the export.
"""

# /// cases
# "." = { duration_s = 3 }
# "../linked" = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results(directory):
    owner = create_repository("owner")
    owner.run_shell(
        "git switch -qc feature"
        if directory == "."
        else f"git worktree add -qb feature {directory}"
    )
    git = f"git -C {directory}"
    owner.run_shell(f"{git} commit -qm work --allow-empty; {git} rebase -x false HEAD~ || true")
    owner.run_shell(f"cdg init --thread {THREAD}; echo new > new.txt")
    abort = f"{git} rebase --abort; {git} switch -q --detach"
    if IS_CONTROL:
        owner.run_shell(abort)
    result = owner.run_shell("cdg export git -b feature", check=False)
    if not IS_CONTROL:
        owner.run_shell(abort)
    if "being rebased" in result.stderr:
        owner.run_shell("cdg export git -b feature")
    return "new\n", owner.run_shell("git show feature:new.txt", check=False).stdout


run_comparison(compute_results, sys.argv[1])
