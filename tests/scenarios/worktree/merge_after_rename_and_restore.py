"""A subagent renames a file and restores its old path with git. The parent's concurrent edit
must stay at that path, as it does in git.

With --control the subagent copies the file instead.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def compute_results():
    parent = create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(parent, "task")
    worktree.run_shell_call(f"{'cp' if IS_CONTROL else 'mv'} app.py copy.py")
    worktree.run_shell_call("git restore .")
    parent.run_shell_call("echo EDITED >> app.py")
    parent.run_shell("cdg merge task", check=False)
    return ["app.py"], parent.run_shell("grep -l EDITED *").stdout.split()


run_comparison(compute_results)
