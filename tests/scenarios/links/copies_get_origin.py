"""Four prompts each write a new file with the same import line. One unused copy of that line is
deleted from an older file.

One deletion explains at most one move, so at least three files must keep their own prompts.
--control leaves the deletion out.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt

LINE = "from collections import defaultdict\n"


def check_case():
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"})
    checkout.run_cdg("init", "--thread", "shop/modules")
    session, names = Session(checkout), ["orders", "carts", "users", "stock"]
    session.submit_prompt("Count the regions")
    session.run_edit("tax.py", "RATE", LINE + "RATE")
    for name in names:
        session.end_turn()
        if name == "users" and not IS_CONTROL:
            session.submit_prompt("Remove the unused import")
            session.run_edit("tax.py", LINE, "")
            session.end_turn()
        session.submit_prompt(f"Add {name}")
        session.run_write(f"{name}.py", f"{LINE}\n{name} = defaultdict(list)\n")
    session.end_session()
    blames = {name: checkout.blame_text(f"{name}.py", LINE) for name in names}
    wrong_links = {
        name: (blame["certainty"], blame["messages"][-1]["text"])
        for name, blame in blames.items()
        if not has_prompt(blame, f"Add {name}")
    }
    return (
        len(wrong_links) <= 1,
        "at most 1 of 4 files linked to another prompt",
        f"{len(wrong_links)}: {wrong_links}",
    )


run_check(check_case)
