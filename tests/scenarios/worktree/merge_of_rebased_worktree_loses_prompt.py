"""A line keeps its prompt if a worktree gets its file by a rebase, edits it and is merged.

--control omits the worktree's edit of that file.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository, create_subagent_worktree


def has_prompt(index):
    owner = create_repository(f"owner-{index}", {".gitignore": ".claude\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_shell_call("git mv app.py main.py; git commit -qm rename")
    worktree = create_subagent_worktree(owner, "task")
    worktree.run_edit_call("main.py", "value_9 =", "check_totals()\nvalue_9 =")
    worktree.run_shell_call("git commit -qam check")
    owner.run_shell_call("git merge -q worktree-task")
    owner.send_hook("UserPromptSubmit", prompt="Add the prices")
    owner.run_write_call("prices.py", SOURCE_TEXT.replace("value", "price_in_cents"))
    owner.run_shell_call("git add -A; git commit -qm prices")
    worktree.run_shell_call("git rebase -q main")
    owner.run_shell("cdg merge task")
    if not IS_CONTROL:
        worktree.run_edit_call("prices.py", "compute(9)", "90")
    owner.run_shell("cdg merge task")
    return "Add the prices" in owner.run_shell("cdg blame prices.py:1:1").stdout


def compute_results():
    return {"has_prompt": True}, {"has_prompt": all(map(has_prompt, range(12)))}


run_comparison(compute_results)
