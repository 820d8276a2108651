"""Three prompts set a value to 9, 8 and 9. The last one runs `sed -i ... && git commit`. The 9
must link to the last prompt.

--control makes that edit in one call, and the commit in the next.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Set the rate to 9 for the new law"


def check_case():
    checkout = Checkout("shop", {"tax.py": "import os\n\nRATE = 7\n"})
    checkout.run_cdg("init", "--thread", "shop/rate")
    session = Session(checkout)
    for prompt, old, new in [("Try a rate of 9", "7", "9"), ("Lower the rate to 8", "9", "8")]:
        session.submit_prompt(prompt)
        session.run_edit("tax.py", old, new)
        session.run_bash("git commit -qam rate")
        session.end_turn()
    session.submit_prompt(PROMPT)
    commands = ["sed -i 's/RATE = 8/RATE = 9/' tax.py", "git commit -qam rate"]
    for command in commands if IS_CONTROL else [" && ".join(commands)]:
        session.run_bash(command)
    session.end_session()
    blame = checkout.blame_text("tax.py", "9")
    return (
        has_prompt(blame, PROMPT) or blame["certainty"] == "unknown",
        f"the prompt {PROMPT!r}",
        summarize_blame(blame),
    )


run_check(check_case)
