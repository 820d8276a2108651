"""A function that a completed `Edit` inserts must have that call as its cause.

The call appends a function after a line that a blank line follows, so the target and its
adjacent lines stay intact. The file lacks `new_string` verbatim, because a formatter hook changed
its quotes (`formatter`) or the file has CRLF line endings (`crlf`). --control omits both.
"""

# /// cases
# crlf = { duration_s = 2 }
# formatter = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

SOURCE = "import os\n\n\ndef get_total(cart):\n    return sum(cart)\n\n\ndef main():\n    pass\n"


def compute_results(variant):
    def convert_text(text):
        if IS_CONTROL:
            return text
        return text.replace("\n", "\r\n") if variant == "crlf" else text.replace("'", '"')

    owner = create_repository("owner", {"cart.py": convert_text(SOURCE)})
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Add a discount")
    old_text = "    return sum(cart)"
    new_text = (
        f"{old_text}\n\n\ndef apply_discount(order):\n    rate = load_rate('discount')\n"
        "    reduced = order.price * rate\n    return round(reduced)"
    )
    path = f"{owner.root}/cart.py"
    owner.run_tool_call(
        "Edit",
        {"file_path": path, "old_string": old_text, "new_string": new_text},
        lambda: owner.replace_text("cart.py", old_text, convert_text(new_text)),
    )
    blame = owner.read_json("cdg blame cart.py:8:5")
    return ("claude", "exact"), (blame["author"], blame["certainty"])


run_comparison(compute_results, sys.argv[1])
