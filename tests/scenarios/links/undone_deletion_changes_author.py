"""In Neovim, a person deletes an agent's line, undoes that, types "# " before it and saves. The
line must keep its prompt.

--control leaves out the deletion and the undo.
"""

# /// cases
# default = { duration_s = 1, needs = ["nvim"] }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame

PROMPT = "Compute the total"


def check_case():
    checkout = Checkout("shop", {"tax.py": "import os\n"})
    checkout.run_json("init", "--thread", "shop/total")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_write("tax.py", "total_amount = compute_total(order, region)\nimport os\n")
    session.end_session()
    checkout.run_neovim(
        "tax.py",
        'type_keys("dd") type_keys("u") ' * (not IS_CONTROL)
        + 'type_keys("I# <Esc>") vim.cmd("write")',
    )
    assert checkout.read_file("tax.py").startswith("# total_amount"), (
        "Neovim has not saved the change"
    )
    blame = checkout.blame_text("tax.py", "compute_total")
    return (
        has_prompt(blame, PROMPT),
        f"author claude and the prompt {PROMPT!r}",
        summarize_blame(blame),
    )


run_check(check_case)
