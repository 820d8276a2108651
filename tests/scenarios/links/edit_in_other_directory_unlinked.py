"""An agent whose current directory is the main checkout changes a file in another working
directory of the repository.

`fork`: `Edit` names a file in the directory of `cdg fork ../refactor`. `sibling`: `Edit` names a
file in `git worktree add ../refactor`, in an enabled repository. `nested`: A shell call changes
a file in a git worktree inside the checkout. --control gives the agent that directory as its
current directory.
"""

# /// cases
# fork = { duration_s = 1 }
# nested = { duration_s = 1 }
# sibling = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Use the regional rate"


def check_case():
    variant = sys.argv[1]
    checkout = Checkout("shop", {"tax.py": "TAX_RATE = 7\n"})
    other = Checkout("shop/.worktrees/refactor" if variant == "nested" else "refactor")
    if variant == "fork":
        checkout.run_json("init", "--thread", "shop/rate")
        checkout.run_json("fork", other.root)
    else:
        checkout.enable_recording()
        checkout.run_shell(f"git worktree add -q {other.root}")
    session = Session(other if IS_CONTROL else checkout)
    session.submit_prompt(PROMPT)
    if variant == "nested":
        session.run_write(other.root / "notes.txt", "notes\n")
        session.run_bash(f"sed -i s/7/REGIONAL_RATE/ {other.root}/tax.py")
    else:
        session.run_edit(other.root / "tax.py", "7", "REGIONAL_RATE")
    session.end_session()
    if variant == "fork":
        checkout.run_json("merge", "refactor")
    else:
        other.run_shell("git commit -qam rate")
        Session(checkout).submit_prompt("Merge the branch")
        checkout.run_shell("git merge -q refactor")
    blame = checkout.blame_text("tax.py", "REGIONAL_RATE")
    return (
        has_prompt(blame, PROMPT),
        f"author claude and the prompt {PROMPT!r}",
        f"{summarize_blame(blame)} warnings={checkout.run_json('status')['warnings']}",
    )


run_check(check_case)
