"""In a later thread, `cdg revert` must undo a prompt whose agent and subagent edited one file.

The agent edits line 3 in the checkout, and its subagent edits line 20 in a git worktree. The agent
merges the worktree and commits. With --control, the subagent edits another file.
"""

# /// cases
# default = { duration_s = 2, failure = 'got \(1, False\)' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository, create_subagent_worktree


def compute_results():
    checkout = create_repository("checkout", {"other.py": SOURCE_TEXT})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Change both values")
    checkout.run_edit_call("app.py", "compute(3)", "compute(333)")
    worktree = create_subagent_worktree(checkout, "subagent")
    worktree.run_edit_call("other.py" if IS_CONTROL else "app.py", "compute(20)", "compute(2000)")
    checkout.run_shell_call("cdg merge subagent")
    checkout.send_hook("Stop")
    prompt_id = checkout.find_message_id("Change both values")
    checkout.run_shell(
        "git worktree remove --force .claude/worktrees/subagent; git commit -qam work; "
        "cdg init --thread shop/next"
    )
    result = checkout.run_cdg("revert", prompt_id, check=False)
    print(result.stdout, result.stderr)
    is_reverted = all(checkout.read_file(path) == SOURCE_TEXT for path in ("app.py", "other.py"))
    return (0, True), (result.returncode, is_reverted)


run_comparison(compute_results)
