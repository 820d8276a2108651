"""A merge must not silently drop a fork's deletion.

The parent commits a line. An older fork merges a subagent's worktree of that commit, and
deletes the line. The parent then merges the fork. --control lets the fork
merge `main` instead.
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
    owner.run_edit_call("app.py", "value_3 =", "DEBUG = True\nvalue_3 =")
    owner.run_shell("git commit -qam debug; cdg status")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    fork.run_shell("cdg merge main" if IS_CONTROL else "cdg merge task")
    fork.run_edit_call("app.py", "DEBUG = True\n", "")
    exit_status = owner.run_shell("cdg merge fork", check=False).returncode
    return (0, 0), (exit_status, owner.read_file("app.py").count("DEBUG"))


run_comparison(compute_results)
