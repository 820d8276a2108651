"""A merge must not bring back a line that the parent has merged and deleted.

The parent merges a worktree's line and deletes it. A second worktree has taken the first one's
commit by `git merge`. The parent then merges the second. --control uses `cdg merge`
between the worktrees.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def compute_results():
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    worktree.run_edit_call("app.py", "value_3 =", "DEBUG = True\nvalue_3 =")
    worktree.run_shell_call("git commit -qam debug")
    owner.run_shell("cdg merge task")
    sibling = create_subagent_worktree(owner, "sibling")
    sibling.run_shell_call("true")
    sibling.run_shell("cdg merge task" if IS_CONTROL else "git merge worktree-task")
    owner.run_edit_call("app.py", "DEBUG = True\n", "")
    exit_status = owner.run_shell("cdg merge sibling", check=False).returncode
    return (0, 0), (exit_status, owner.read_file("app.py").count("DEBUG"))


run_comparison(compute_results)
