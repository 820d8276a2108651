"""A subagent renames a file, restores its old path with git, and commits both files. After
`git merge` in the parent, `cdg merge` must change nothing.

With --control the subagent does not restore the path.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def compute_results():
    parent = create_repository("parent")
    parent.run_shell(f"cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(parent, "task")
    worktree.run_shell_call("mv app.py copy.py")
    if not IS_CONTROL:
        worktree.run_shell_call("git restore .")
    worktree.run_shell_call("git add -A; git commit -qm copy")
    parent.run_shell_call("git merge -q worktree-task")
    expected = parent.run_shell("ls").stdout.split()
    parent.run_shell("cdg merge task", check=False)
    return expected, parent.run_shell("ls").stdout.split()


run_comparison(compute_results)
