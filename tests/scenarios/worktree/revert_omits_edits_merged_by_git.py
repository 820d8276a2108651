"""`cdg revert` undoes the edits of a prompt that git has merged from another branch of its thread.

subagent: The prompt edits app.py, and its subagent edits tax.py in a git worktree.
switch: The prompt edits app.py on `main`, and tax.py on the git branch `feature`.
squash: The prompt edits both files on `feature`, which is squashed into `main`.
With --control, `cdg merge` merges the subagent's worktree, and the other cases stay on `main`.
"""

# /// cases
# squash = { duration_s = 2, failure = 'got exit status 1, .*has changed no file' }
# subagent = { duration_s = 2, failure = 'got exit status 0, edits in \[.tax.py.\]' }
# switch = { duration_s = 2, failure = 'got exit status 0, edits in \[.tax.py.\]' }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt

PROMPT = "Use the regional rate"
FILES = {"app.py": "LIMIT = 3\n", "tax.py": "RATE = 7\n", ".gitignore": ".claude/\n"}


def edit_in_subagent_worktree(checkout, session):
    worktree = Checkout("shop/.claude/worktrees/agent-a1")

    def run_subagent():
        checkout.run_shell(f"git worktree add -q -b feature {worktree.root}")
        subagent = Session(worktree)
        subagent.fields = session.fields | {"cwd": str(worktree.root), "agent_id": "a1"}
        subagent.send_hook("SubagentStart")
        subagent.run_edit("tax.py", "7", "load_regional_rate(customer)")
        subagent.run_bash("git commit -qam rate")
        subagent.send_hook("SubagentStop")

    session.run_call("Agent", {"prompt": "Edit tax.py", "isolation": "worktree"}, run_subagent)
    session.run_bash("cdg merge agent-a1" if IS_CONTROL else "git merge -q feature")


def check_case():
    variant = sys.argv[1]
    checkout = Checkout("shop", FILES)
    checkout.run_shell("cdg init --thread shop/rate")
    session = Session(checkout)
    if variant == "squash" and not IS_CONTROL:
        session.submit_prompt("Explain the tax")
        session.end_turn()
        checkout.run_shell("git switch -qc feature")
    session.submit_prompt(PROMPT)
    session.run_edit("app.py", "3", "load_regional_limit(customer)")
    session.run_bash("git commit -qam limit")
    if variant == "subagent":
        edit_in_subagent_worktree(checkout, session)
    else:
        if variant == "switch" and not IS_CONTROL:
            session.run_bash("git switch -qc feature")
        session.run_edit("tax.py", "7", "load_regional_rate(customer)")
        session.run_bash("git commit -qam rate")
    session.end_turn()
    if variant != "subagent" and not IS_CONTROL:
        checkout.run_shell(
            "git switch -q main; cdg status; git merge -q --squash feature; git commit -qm squash"
        )
    blame = checkout.blame_text("tax.py", "load_regional_rate")
    assert has_prompt(blame, PROMPT), f"the blame of tax.py lacks the prompt: {blame}"
    result = checkout.run_cdg("revert", blame["messages"][-1]["message"], check=False)
    files = {path: checkout.read_file(path) for path in FILES}
    changed_paths = [path for path in FILES if files[path] != FILES[path]]
    output = result.stdout + result.stderr
    return (
        result.returncode == 0 and not changed_paths,
        "exit status 0, and no file with an edit of the prompt",
        f"exit status {result.returncode}, edits in {changed_paths}, output {output!r}",
    )


run_check(check_case)
