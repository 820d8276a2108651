"""An agent writes a new file at the path of a deleted untracked file that was older than the
thread. The new text must have the agent's prompt. --control writes to another path.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Write the notes"


def check_behavior():
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"})
    checkout.write_file("notes.md", "an older draft\n")
    checkout.run_json("init", "--thread", "shop/task")
    checkout.run_shell("rm notes.md && cdg status")
    session, path = Session(checkout), "other.md" if IS_CONTROL else "notes.md"
    session.submit_prompt(PROMPT)
    session.run_write(path, "unrelated text\n")
    session.end_session()
    blame = checkout.blame_text(path, "unrelated")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_behavior)
