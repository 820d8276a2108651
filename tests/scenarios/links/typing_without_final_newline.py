"""While an agent's command runs, a person types and saves twice in Neovim. The file had no final
newline. Both saves are the person's.

--control gives the file a final newline.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, summarize_blame


def check_case():
    checkout = Checkout("shop", {"tax.py": "RATE = 7" + "\n" * IS_CONTROL})
    checkout.run_cdg("init", "--thread", "shop/rate")
    session = Session(checkout)
    session.submit_prompt("Run the tests")
    script = "".join(
        f'type_keys("ggO# {word}<Esc>") vim.cmd("write") get_hover(0, 0)\n'
        for word in ("first", "second")
    )
    session.run_call("Bash", {"command": "pytest"}, lambda: checkout.run_neovim("tax.py", script))
    session.end_session()
    # The second save changes exactly the typed characters on disk.
    blame = checkout.blame_text("tax.py", "second")
    return (
        (blame["author"], blame["certainty"]) == ("joelle", "exact"),
        "author=joelle certainty=exact for the second save",
        summarize_blame(blame),
    )


run_check(check_case)
