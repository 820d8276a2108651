"""Neovim's buffer differs from the disk. A hover must show the prompt of the hovered text, or
nothing.

`stale`: An agent inserts a line on disk, and the buffer is not reloaded yet. --control leaves
that edit out. `unsaved`: `cdg lsp` attaches to a buffer with an unsaved line, as after
:LspRestart. --control types it after the attach.
"""

import sys

from support.case import CDG, IS_CONTROL, ROOT, run_check
from support.conversations import Checkout, Session


def check_case():
    checkout = Checkout("shop", {"tax.py": "import os\n"})
    checkout.run_cdg("init", "--thread", "shop/rate")
    session = Session(checkout)
    session.submit_prompt("Add the tax rate")
    session.run_write("tax.py", "TAX_RATE = 9\nimport os\n")
    session.end_turn()
    print_hover = 'io.stdout:write(vim.fn.getline(1), "\\n", get_hover(0, 0))'
    if sys.argv[1] == "unsaved":
        typing = 'type_keys("Ounsaved = 1<Esc>")\n'
        output = checkout.run_neovim(
            "tax.py", typing * IS_CONTROL + print_hover, typing * (not IS_CONTROL)
        )
        line, hover = output.split("\n", 1)
        return hover == "", f"no hover on {line!r}", repr(hover[8:70])
    session.submit_prompt("Add a discount")
    tool_input = {
        "file_path": str(checkout.root / "tax.py"),
        "old_string": "TAX_RATE",
        "new_string": "DISCOUNT = 50\nTAX_RATE",
    }
    for event in ("PreToolUse", "PostToolUse"):
        (ROOT / event).write_text(
            session.format_payload(
                event, tool_name="Edit", tool_input=tool_input, tool_use_id="toolu_discount"
            )
        )
    edit = (
        f"""os.execute("{CDG} hook claude < ../PreToolUse; sed -i '1i DISCOUNT = 50' tax.py; """
        f"""{CDG} """
        """hook claude < ../PostToolUse")\n"""
    )
    line, hover = checkout.run_neovim(
        "tax.py", "get_hover(0, 0)\n" + edit * (not IS_CONTROL) + print_hover
    ).split("\n", 1)
    assert line == "TAX_RATE = 9", "Neovim has reloaded the buffer"
    return (
        hover == "" or "Add the tax rate" in hover,
        f"the prompt 'Add the tax rate', or no hover, on {line!r}",
        repr(hover[8:70]),
    )


run_check(check_case)
