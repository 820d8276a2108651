"""A merge must apply the source's rename.

A subagent's worktree has merged a new file from `main`. The parent renames that file, and runs
`git stash -u` and `pop`. The next `cdg merge main` must not leave the file under both
names. --control omits the stash.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def compute_results():
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_write_call("old.py", "def compute_total():\n    return 1\n")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("true")
    worktree.run_shell("cdg merge main")
    owner.run_shell("mv old.py new.py; cdg status")
    if not IS_CONTROL:
        owner.run_shell("git stash -qu; cdg status; git stash pop -q; cdg status")
    worktree.run_shell("cdg merge main")
    return ["app.py", "new.py"], worktree.run_shell("ls").stdout.split()


run_comparison(compute_results)
