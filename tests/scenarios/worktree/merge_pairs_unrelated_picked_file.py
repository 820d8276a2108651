"""A worktree renames a file twice, removes it, and cherry-picks an unrelated file at its second
path. The owner removes the first file too. The merge must have no conflict.

With --control the file has another second path.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def compute_results():
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell("git switch -qc other; seq 5 > main.py; git add -A; git commit -qm other")
    owner.run_shell(f"git switch -q -; cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(owner, "task")
    path = "second.py" if IS_CONTROL else "main.py"
    for command in ("true", f"mv app.py {path}", f"mv {path} last.py", "rm last.py"):
        worktree.run_shell_call(command)
    worktree.run_shell_call("git commit -qam removal")
    worktree.run_shell_call("git cherry-pick other")
    owner.run_shell_call("rm app.py")
    status = owner.run_shell("cdg merge task", check=False).returncode
    return (0, ["main.py"]), (status, owner.run_shell("ls").stdout.split())


run_comparison(compute_results)
