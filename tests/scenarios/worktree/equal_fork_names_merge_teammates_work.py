"""`cdg merge NAME` must merge this repository's fork NAME, and no unmerged work of a teammate's
fork.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import (
    Directory,
    create_shared_checkouts,
    create_subagent_worktree,
    sync_directories,
)

VARIANT = sys.argv[1]


def create_subagent_directory(parent, name):
    if VARIANT == "worktree":
        return create_subagent_worktree(parent, name)
    parent.run_shell(f"cdg fork ../{parent.root.name}-forks/{name}")
    return Directory(f"{parent.root.name}-forks/{name}")


def check_merge():
    owner, guest = create_shared_checkouts({"billing.py": "RATE = 7\n"})
    own_fork = create_subagent_directory(owner, "fix")
    teammate_fork = create_subagent_directory(guest, "experiment" if IS_CONTROL else "fix")
    own_fork.run_shell_call("echo 'FIRST = 1' > first.py")
    teammate_fork.run_shell_call("rm billing.py")
    sync_directories(guest, owner, own_fork)
    own_fork.run_shell_call("echo 'SECOND = 2' > second.py")
    owner.run_shell("cdg merge fix")
    expected, actual = (
        ["app.py", "billing.py", "first.py", "second.py"],
        owner.run_shell("ls").stdout.split(),
    )
    return actual == expected, expected, actual


run_check(check_merge)
