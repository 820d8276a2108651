"""An agent creates a file in a git worktree inside the checkout. The next conversation enters
that worktree, and appends a line with a shell call.

The line must be recorded, with its prompt. --control sends the second prompt in the same
conversation.
"""

import json

from support.case import CDG, IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Add the retry delay"


def check_case():
    checkout, worktree = (
        Checkout("shop", {"tax.py": "RATE = 7\n"}),
        Checkout("shop/.claude/worktrees/limits"),
    )
    checkout.enable_recording()
    checkout.run_shell(f"git worktree add -q {worktree.root}")
    session = Session(checkout)
    session.submit_prompt("Add the retry count")
    session.fields["cwd"] = str(worktree.root)
    session.run_write(worktree.root / "limits.py", "MAX_RETRY_COUNT = 5\n")
    if IS_CONTROL:
        session.end_turn()
    else:
        session.end_session()
        session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.checkout, session.fields["cwd"] = worktree, str(worktree.root)
    session.run_bash("echo 'RETRY_DELAY_MS = 250' >> limits.py")
    session.end_session()
    result = worktree.run_process([CDG, "blame", "limits.py:2:1", "--json"], check=False)
    if result.returncode:
        return False, f"the prompt {PROMPT!r}", result.stderr.strip()
    return (
        has_prompt(json.loads(result.stdout), PROMPT),
        f"the prompt {PROMPT!r}",
        summarize_blame(json.loads(result.stdout)),
    )


run_check(check_case)
