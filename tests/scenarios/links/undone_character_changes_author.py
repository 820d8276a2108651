"""An undone deletion of one character must keep its author if the user then types beside it.

The user types before it, or with `after`, after it. --control deletes two characters.
"""

# /// cases
# default = { duration_s = 3, needs = ["nvim"] }
# after = { duration_s = 3, needs = ["nvim"] }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session


def compute_results():
    checkout = Checkout("shop", {"readme.txt": "Shop\n"})
    checkout.run_json("init", "--thread", "shop/task")
    session = Session(checkout)
    session.submit_prompt("Set the rate")
    session.run_write("rate.txt", "rate = 7\n")
    session.end_turn()
    undo_break = ":let &undolevels=&undolevels<CR>"
    command, expected_start = ("0a", "r#") if "after" in sys.argv else ("I", "#r")
    keys = ["A0<Esc>0", undo_break, "2x" if IS_CONTROL else "x", "u", f"{command}#<Esc>", ":w<CR>"]
    script = "\n".join(f'type_keys("{key}") get_hover(0, 0)' for key in keys)
    checkout.run_neovim("rate.txt", script)
    assert checkout.read_file("rate.txt") == f"{expected_start}ate = 70\n"
    column = expected_start.index("r") + 1
    return "claude", checkout.run_json("blame", f"rate.txt:1:{column}")["author"]


run_comparison(compute_results)
