"""Moved text keeps its prompt, however many files the move involves.

`split`: the agent writes 8 modules with the functions of one file, and then empties that file.
`join`: one command moves the functions of 45 files into one. With --control, there are 4 and 30.
"""

# /// cases
# split = { duration_s = 3, failure = 'got .*Split the module., .exact' }
# join = { duration_s = 5, failure = 'got .*Join the modules' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session, has_prompt

PROMPT = "Compute the totals"


def format_function(index):
    return (
        f"def compute_total_{index}(orders_{index}):\n"
        f"    subtotal_{index} = sum(order.price * {index} for order in orders_{index})\n"
        f"    return round_currency(subtotal_{index} + shipping_fee_{index})\n\n"
    )


def split_module(session):
    """Return the new path of each function."""
    paths = [f"part{index}.py" for index in range(4 if IS_CONTROL else 8)]
    session.run_write("totals.py", "import re\n" + "".join(map(format_function, range(len(paths)))))
    session.end_turn()
    session.submit_prompt("Split the module")
    for index, path in enumerate(paths):
        session.run_write(path, format_function(index))
    session.run_write("totals.py", "import re\n")
    return paths


def join_modules(session):
    """Return the new path of each function."""
    function_count = 30 if IS_CONTROL else 45
    for index in range(function_count):
        session.run_write(f"part{index}.py", format_function(index))
    session.end_turn()
    session.submit_prompt("Join the modules")
    session.run_bash("cat part*.py > totals.py; rm part*.py")
    return ["totals.py"] * function_count


def compute_results():
    checkout = Checkout("shop", {"app.py": "import os\n"})
    checkout.run_json("init", "--thread", "shop/task")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    paths = (split_module if "split" in sys.argv else join_modules)(session)
    session.end_turn()
    blames = [checkout.blame_text(path, f"subtotal_{index} ") for index, path in enumerate(paths)]
    other_causes = [
        (blame["messages"][-1]["text"], blame["certainty"])
        for blame in blames
        if not has_prompt(blame, PROMPT)
    ]
    return (0, set()), (len(other_causes), set(other_causes))


run_comparison(compute_results)
