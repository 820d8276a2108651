"""One shell call edits a file, and runs `git stash && git pull && git stash pop`. The edit must
keep its call and prompt.

--control leaves out `git pull`.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Use the regional rate, and update from upstream"


def check_case():
    upstream = Checkout("upstream", {"tax.py": "import os\n\nRATE = 7\n", "notes.txt": "notes\n"})
    checkout = upstream.clone_repository("shop", None, "joelle")
    upstream.run_shell("echo more >> notes.txt && git commit -qam notes")
    checkout.run_cdg("init", "--thread", "shop/rate")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_bash(
        "sed -i 's/7/load_regional_rate(region)/' tax.py && git stash -q && "
        + "git pull -q && " * (not IS_CONTROL)
        + "git stash pop -q"
    )
    session.end_session()
    blame = checkout.blame_text("tax.py", "load_regional_rate")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
