"""In a later thread, `cdg revert` must ignore edits that never left another branch.

- default: a subagent of prompt 1 edits a line in a worktree that is discarded. Prompt 2 makes the
  same edit in the checkout. Reverting prompt 1 must keep it.
- `fork`, `git_branch`, `dropped_hold`: the line of prompt 1 is changed in an unmerged fork, on an
  unmerged git branch, or by a hold that is dropped. Reverting prompt 1 must succeed.

With --control, the revert runs in the prompt's own thread.
"""

# /// cases
# default = { duration_s = 3, failure = 'got \(0, \[\]\)' }
# fork = { duration_s = 3, failure = 'got \(1, \[.rate = 7.\]\)' }
# git_branch = { duration_s = 3, failure = 'got \(1, \[.rate = 7.\]\)' }
# dropped_hold = { duration_s = 3, failure = 'got \(1, \[.rate = 7.\]\)' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    create_fork,
    create_shared_checkouts,
    create_subagent_worktree,
    sync_directories,
)


def run_turn(directory, prompt, old_text, new_text):
    directory.send_hook("UserPromptSubmit", prompt=prompt)
    directory.run_edit_call("app.py", old_text, new_text)
    directory.send_hook("Stop")


def compute_results():
    owner, guest = create_shared_checkouts()
    expected_lines = []
    owner.send_hook("UserPromptSubmit", prompt="Prompt 1")
    owner.run_edit_call("app.py", "value_9 =", "rate = 7\nvalue_9 =")
    if not {"fork", "git_branch", "dropped_hold"} & set(sys.argv):
        owner.run_shell_call("git commit -qam rate")
        worktree = create_subagent_worktree(owner, "attempt")
        worktree.run_edit_call("app.py", "compute(20)", "compute(2000)")
        owner.run_shell_call("git worktree remove --force .claude/worktrees/attempt")
        expected_lines = ["value_20 = compute(2000)"]
    owner.send_hook("Stop")
    prompt_id = owner.find_message_id("Prompt 1")
    if expected_lines:
        run_turn(owner, "Prompt 2", "compute(20)", "compute(2000)")
    owner.run_shell("git commit -qam work; cdg sync")
    if "fork" in sys.argv:
        run_turn(create_fork(owner, "fork"), "Prompt 2", "rate = 7", "rate = 8")
    elif "git_branch" in sys.argv:
        owner.run_shell("git switch -qc experiment")
        run_turn(owner, "Prompt 2", "rate = 7", "rate = 8")
        owner.run_shell("git commit -qam experiment; git switch -q main")
    elif "dropped_hold" in sys.argv:
        guest.run_shell("cdg sync; sed -i '/rate = 7/d' app.py; cdg resolve app.py --source HEAD")
        sync_directories(guest, owner)
    if not IS_CONTROL:
        owner.run_shell("cdg init --thread shop/next")
    result = owner.run_cdg("revert", prompt_id, check=False)
    print(result.stdout, result.stderr)
    lines = owner.read_file("app.py").splitlines()
    changed_lines = [line for line in lines if "rate" in line or "2000" in line]
    return (0, expected_lines), (result.returncode, changed_lines)


run_comparison(compute_results)
