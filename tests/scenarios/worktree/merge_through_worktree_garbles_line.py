"""Sequential edits of one line must merge without a conflict.

The parent commits an edit. An older fork merges a subagent's worktree of that commit, and then
revises that line. The parent merges the fork.
--control lets the fork merge `main` instead.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository, create_subagent_worktree


def compute_results():
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    owner.run_edit_call("app.py", "compute(3)", "first(3)")
    owner.run_shell("git commit -qam first; cdg status")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    fork.run_shell("cdg merge main" if IS_CONTROL else "cdg merge task")
    fork.run_edit_call("app.py", "first(3)", "second(3)")
    exit_status = owner.run_shell("cdg merge fork", check=False).returncode
    return (0, "value_3 = second(3)"), (exit_status, owner.read_file("app.py").splitlines()[2])


run_comparison(compute_results)
