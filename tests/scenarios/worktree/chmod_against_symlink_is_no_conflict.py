"""A `chmod` of a file that the other side replaces by a symbolic link is a conflict, as in git.

With `worktree`, the link is made in a git worktree after a stash, so that the file is merged by
path. --control omits the `chmod`.
"""

# /// cases
# default = { duration_s = 2 }
# worktree = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository, create_subagent_worktree


def compute_results():
    owner = create_repository("owner", {".gitignore": ".claude\n", "run.sh": "exec app\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    if "worktree" in sys.argv:
        peer = create_subagent_worktree(owner, "task")
        peer.run_shell_call("echo exit >> run.sh")
        peer.run_shell_call("git stash -q")
    else:
        peer = create_fork(owner, "task")
    peer.run_shell_call("ln -sf app.py run.sh")
    if not IS_CONTROL:
        owner.run_shell_call("chmod +x run.sh")
    exit_status = owner.run_shell("cdg merge task", check=False).returncode
    kinds = [conflict["kind"] for conflict in owner.read_json("cdg conflicts")["conflicts"]]
    owner.run_shell_call("ln -sf ./app.py run.sh")
    remaining = owner.read_json("cdg conflicts")["conflicts"]
    expected = (0, [], []) if IS_CONTROL else (1, ["edit_remove"], [])
    return expected, (exit_status, kinds, remaining)


run_comparison(compute_results)
