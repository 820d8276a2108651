"""An edit that was undone before a commit must not conflict with a worktree of that commit.

--control omits that edit.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository, create_subagent_worktree


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell(f"echo .claude >> .git/info/exclude; cdg init --thread {THREAD}")
    owner.run_write_call("limits.py", "limit = 1\n")
    if not IS_CONTROL:
        owner.run_edit_call("limits.py", "1", "7")
        owner.run_edit_call("limits.py", "7", "1")
    owner.run_shell("git add -A; git commit -qm work")
    create_subagent_worktree(owner, "task").run_edit_call("limits.py", "1", "2")
    owner.run_shell("cdg merge task || true")
    return "limit = 2\n", owner.read_file("limits.py")


run_comparison(compute_results)
