"""An agent in the checkout edits a file of a fork that is inside the checkout.

The edit must keep its call and its prompt. --control creates the fork beside the checkout.
"""

# /// cases
# default = { duration_s = 1, failure = 'got author=joelle certainty=unknown' }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Use the regional rate"


def check_case():
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"})
    fork = Checkout("refactor" if IS_CONTROL else "shop/forks/refactor")
    checkout.run_json("init", "--thread", "shop/rate")
    checkout.run_json("fork", fork.root)
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit(fork.root / "tax.py", "7", "REGIONAL_RATE")
    session.end_turn()
    checkout.run_json("merge", "refactor")
    blame = checkout.blame_text("tax.py", "REGIONAL_RATE")
    return (
        blame["author"] == "claude" and has_prompt(blame, PROMPT),
        f"author claude and the prompt {PROMPT!r}",
        f"{summarize_blame(blame)} warnings={checkout.run_json('status')['warnings']}",
    )


run_check(check_case)
