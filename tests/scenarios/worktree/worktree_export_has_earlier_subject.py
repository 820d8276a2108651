"""The export of a worktree is named after its own prompt. --control omits the earlier commit."""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository, create_subagent_worktree


def compute_results():
    owner = create_old_repository("owner")
    owner.run_shell(f"echo .claude >> .git/info/exclude; cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Fix the login")
    owner.run_edit_call("app.py", "value_2 ", "committed ")
    if not IS_CONTROL:
        owner.run_shell("git commit -qam work")
    worktree = create_subagent_worktree(owner, "task")
    worktree.send_hook("UserPromptSubmit", prompt="Write the manual")
    worktree.run_write_call("manual.md", "text\n")
    worktree.run_shell("cdg export git -b out")
    return "Write the manual", worktree.run_shell("git log -1 --format=%s out").stdout.strip()


run_comparison(compute_results)
