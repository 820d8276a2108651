"""A person's prompt starts with the name of a web component. It must be recorded, and be the
ancestor of its edit.

--control puts a word before the tag.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "The " * IS_CONTROL + "<toast-notification> does not close on click. Fix it."


def check_case():
    checkout = Checkout("shop", {"toast.js": "const closeOnClick = false;\n"})
    checkout.run_cdg("init", "--thread", "shop/toast")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit("toast.js", "false", "true")
    session.end_session()
    blame = checkout.blame_text("toast.js", "true")
    match_count = len(checkout.run_cdg("log", "--all", "--grep", "does not close")["messages"])
    return (
        has_prompt(blame, PROMPT),
        f"the prompt {PROMPT!r}",
        f"{summarize_blame(blame)}, and {match_count} messages with that text in `cdg log`",
    )


run_check(check_case)
