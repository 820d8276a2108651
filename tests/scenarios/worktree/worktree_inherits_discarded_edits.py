"""A worktree must not inherit edits that were made and discarded after its commit.

merge: the owner merges a fork and stashes that; the worktree then merges the fork.
fork: a fork keeps an attempt that the owner then undoes; the fork merges the worktree.
With `earlier`, the owner commits another edit after the discard. The discard may have `postponed`
or `rejected` the fork, by the same commands. In both, the worktree's merge changes nothing, as on
`main`, and `cdg restore --source` gives exactly one copy of the edit.
--control creates the worktree before those edits.
"""

# /// cases
# fork = { duration_s = 2 }
# merge = { duration_s = 2 }
# "merge earlier postponed" = { duration_s = 2 }
# "merge earlier rejected" = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_old_repository, create_subagent_worktree


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell(f"echo .claude >> .git/info/exclude; cdg init --thread {THREAD}")
    owner.run_edit_call("app.py", "value_2 ", "committed ")
    owner.run_shell("git commit -qam work")

    def run_subagent():
        if "earlier" in sys.argv:
            owner.run_edit_call("app.py", "value_8 ", "later ")
            owner.run_shell("git commit -qam later")
        worktree = create_subagent_worktree(owner, "task")
        worktree.run_write_call("task.py", "task = 1\n")
        return worktree

    worktree = run_subagent() if IS_CONTROL else None
    if "fork" in sys.argv:
        owner.run_write_call("attempt.py", "attempt = 1\n")
        fork = create_fork(owner, "fork")
        owner.run_shell_call("rm attempt.py")
        worktree = worktree or run_subagent()
        fork.run_shell("cdg merge task")
        return "attempt = 1\n", fork.read_file("attempt.py")
    create_fork(owner, "fork").run_edit_call("app.py", "value_20 ", "attempt ")
    owner.run_shell("cdg merge fork")
    owner.run_shell_call("git stash")
    worktree = worktree or run_subagent()
    worktree.run_shell("cdg merge fork")
    if "earlier" in sys.argv and not IS_CONTROL:
        committed = owner.read_file("app.py")
        owner.run_shell("cdg merge fork")
        merged = [directory.read_file("app.py") for directory in (owner, worktree)]
        if "postponed" in sys.argv:
            worktree.run_shell("cdg restore --source fork app.py")
        owner.run_shell("cdg merge task")
        counts = [directory.read_file("app.py").count("attempt") for directory in (owner, worktree)]
        return ([committed] * 2, [int("postponed" in sys.argv)] * 2), (merged, counts)
    return 1, worktree.read_file("app.py").count("attempt")


run_comparison(compute_results)
