"""`cdg merge` must change nothing after `git merge` has brought all of a worktree's changes.

The worktree renames a file, restores its old path, and commits. --control copies the file instead.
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
    worktree.run_shell_call(f"{'cp' if IS_CONTROL else 'mv'} app.py copy.py")
    worktree.run_shell_call("git restore .")
    worktree.run_shell_call("git add -A; git commit -qm copy")
    owner.run_shell("git merge -q worktree-task; cdg status")
    exit_status = owner.run_shell("cdg merge task", check=False).returncode
    return (0, ["app.py", "copy.py"]), (exit_status, owner.run_shell("ls").stdout.split())


run_comparison(compute_results)
