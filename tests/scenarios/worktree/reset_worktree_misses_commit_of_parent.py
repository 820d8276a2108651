"""A worktree that has reset a commit of the thread gets it back by merging the parent's branch.

--control lets the parent write a prompt before the merge.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree


def compute_results():
    owner = create_repository("owner", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_shell_call("echo feature >> app.py")
    owner.run_shell("git commit -qam feature")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_shell_call("git reset -q --hard HEAD~")
    if IS_CONTROL:
        owner.send_hook("UserPromptSubmit", prompt="Continue")
    worktree.run_shell("cdg merge main")
    return {"has_commit": True}, {"has_commit": "feature" in worktree.read_file("app.py")}


run_comparison(compute_results)
