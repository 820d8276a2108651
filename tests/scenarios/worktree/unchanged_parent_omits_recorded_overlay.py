"""After `cdg blame` has recorded an overlay, `cdg merge main` in the worktree omits the lines that
its older commit lacks, if `main` has no new delta. The control appends a message to `main` first.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository, create_subagent_worktree


def compute_results():
    owner = create_old_repository("owner")
    owner.replace_text("app.py", "value_15 ", "newer ")
    owner.run_shell("git commit -qam second; echo .claude >> .git/info/exclude")
    owner.run_shell(f"cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(owner, "task", "HEAD~")
    worktree.run_edit_call("app.py", "value_25 ", "edited ")
    worktree.run_shell("cdg blame app.py:1")
    if IS_CONTROL:
        owner.send_hook("UserPromptSubmit", prompt="Continue")
    worktree.run_shell("cdg merge main")
    return {"newer_count": 1}, {"newer_count": worktree.read_file("app.py").count("newer")}


run_comparison(compute_results)
