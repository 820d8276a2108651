"""A person writes a new file before the first conversation. The person's unchanged lines must
not be linked to the agent.

`edit`: The agent's `Edit` inserts one line, with two unchanged lines as context. `commit`: The
agent only runs `git add -A && git commit`. --control has the person run `git add` before the
conversation.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, summarize_blame


def check_case():
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"})
    checkout.enable_recording()
    checkout.write_file(
        "draft.py", "def apply_discount(order):\n    total = order.total * 0.9\n    return total\n"
    )
    if IS_CONTROL:
        checkout.run_shell("git add draft.py")
    session = Session(checkout)
    if sys.argv[1] == "edit":
        session.submit_prompt("Log the total")
        session.run_edit(
            "draft.py",
            "    total = order.total * 0.9\n    return total",
            "    total = order.total * 0.9\n    log(total)\n    return total",
        )
    else:
        session.submit_prompt("Commit my work")
        session.run_bash("git add -A && git commit -qm discount")
    session.end_session()
    blame = checkout.blame_text("draft.py", "0.9")
    return (
        blame["author"] != "claude",
        "an author other than claude for the person's 0.9",
        summarize_blame(blame),
    )


run_check(check_case)
