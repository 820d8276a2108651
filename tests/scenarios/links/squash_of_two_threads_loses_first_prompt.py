"""One conversation adds a function and commits it. A second one changes another part of its first
line, and the git server squashes both commits.

A plain clone must blame the function's name on the first prompt, as the author's checkout does.
edit: The second prompt changes a default value. format: It wraps the line, as a formatter does.
chain: A third conversation changes the line again, and the server has changed the file meanwhile.
With --control, both prompts are in one conversation.
"""

# /// cases
# edit = { duration_s = 10 }
# format = { duration_s = 10 }
# chain = { duration_s = 10 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.directories import SOURCE_TEXT
from support.local_cluster import Cluster

PROMPT = "Add the regional rate"
FUNCTION = """def load_regional_rate(customer, retry_count=3):
    region = find_region(customer.shipping_address)
    table = download_rate_table(region, retry_count)
    return table.get_rate(customer.category)
"""
REPLACEMENTS = {
    "edit": ("retry_count=3", "retry_count=5"),
    "chain": ("retry_count=3", "retry_count=5"),
    "format": ("(customer, retry_count=3)", "(\n    customer, retry_count=3\n)"),
}


def check_case():
    cluster = Cluster(node_count=1, shard_count=2)
    server = Checkout("server/shop", {"tax.py": SOURCE_TEXT}, user="server")
    checkout = server.clone_repository("shop", cluster, "joelle")
    checkout.enable_recording()
    checkout.run_shell("git switch -qc feature")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit("tax.py", "value_3 =", FUNCTION + "value_3 =")
    session.run_bash("git commit -qam rate")
    if IS_CONTROL:
        session.end_turn()
    else:
        session.end_session()
        session = Session(checkout)
    session.submit_prompt("Address the review comment")
    session.run_edit("tax.py", *REPLACEMENTS[sys.argv[1]])
    session.run_bash("git commit -qam review")
    session.end_session()
    if "chain" in sys.argv and not IS_CONTROL:
        session = Session(checkout)
        session.submit_prompt("Add a timeout")
        session.run_edit("tax.py", "retry_count=5", "retry_count=5, timeout_s=30")
        session.run_bash("git commit -qam timeout")
        session.end_session()
        server.run_shell("sed -i s/value_25/renamed_25/ tax.py; git commit -qam rename")
    checkout.run_shell("git push -q origin feature; cdg sync")
    assert has_prompt(checkout.blame_text("tax.py", "load_regional_rate"), PROMPT)
    server.run_shell("git merge -q --squash feature; git commit -qm squash")
    checkout.wait_for_index()

    clone = server.clone_repository("review", cluster)
    assert has_prompt(clone.blame_text("tax.py", "find_region"), PROMPT), "line 4 has no prompt"
    blame = clone.blame_text("tax.py", "load_regional_rate")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
