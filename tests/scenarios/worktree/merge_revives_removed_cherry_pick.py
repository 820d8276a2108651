"""Two commits of a worktree are cherry-picked, and a third commit deletes the first one's line,
all between two scans. `cdg merge` of the worktree must not insert that line again.
The control scans after the cherry-pick.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository, create_subagent_worktree

LINE = "enable_debug_output()\n"


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell(f"echo .claude >> .git/info/exclude; cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(owner, "task")
    for anchor, line in [("value_9 ", LINE), ("value_20 ", "check_access()\n")]:
        worktree.run_edit_call("app.py", anchor, line + anchor)
        worktree.run_shell_call("git commit -qam step")
    owner.run_edit_call("app.py", "value_2 ", "committed ")
    owner.run_shell("git commit -qam work; cdg status; git cherry-pick ..worktree-task")
    if IS_CONTROL:
        owner.run_shell("cdg status")
    owner.replace_text("app.py", LINE, "")
    owner.run_shell("git commit -qam fix; cdg merge task")
    return {"deleted_line_count": 0}, {"deleted_line_count": owner.read_file("app.py").count(LINE)}


run_comparison(compute_results)
