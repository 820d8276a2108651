"""A pull brings a teammate's edits of two files, and stops at a conflict in tax.py.

After the merge is committed, `cdg blame` in that checkout must give the teammate's prompt for
app.py, which had no conflict, as a plain clone does. With --control the pull has no conflict.
"""

# /// cases
# default = { duration_s = 10, failure = 'got author=git certainty=exact' }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.directories import SOURCE_TEXT
from support.local_cluster import Cluster

PROMPT = "Use the regional rate"
ADDED_LINE = "regional_rate = load_regional_rate(customer, order.shipping_address)\n"


def check_case():
    cluster = Cluster(node_count=1, shard_count=2)
    files = {"app.py": SOURCE_TEXT, "tax.py": SOURCE_TEXT}
    teammate = Checkout("teammate", files, user="teammate", cluster=cluster)
    checkout = teammate.clone_repository("shop", cluster, "joelle")
    teammate.run_shell("cdg init --thread shop/rate")
    session = Session(teammate)
    session.submit_prompt(PROMPT)
    session.run_edit("app.py", "value_3 =", ADDED_LINE + "value_3 =")
    session.run_edit("tax.py", "value_5 =", "regional_value =")
    session.end_session()
    teammate.run_shell("git commit -qam rate; cdg sync")

    checkout.run_shell("cdg init --thread shop/limit")
    session = Session(checkout)
    session.submit_prompt("Rename a value")
    session.run_edit("tax.py", "value_25 =" if IS_CONTROL else "value_5 =", "limit =")
    session.end_turn()
    checkout.run_shell("git commit -qam limit")
    pull = checkout.run_shell("git pull -q --no-rebase --no-edit", check=False)
    assert (pull.returncode == 0) == IS_CONTROL, f"git pull exited with status {pull.returncode}"
    checkout.run_json("status")  # A watcher scans here, while the conflict is open.
    if not IS_CONTROL:
        checkout.write_file("tax.py", SOURCE_TEXT.replace("value_5 =", "regional_limit ="))
        checkout.run_shell("git commit -qa --no-edit")
    checkout.run_json("sync")
    checkout.wait_for_index()

    clone = checkout.clone_repository("review/shop", cluster)
    assert has_prompt(clone.blame_text("app.py", ADDED_LINE), PROMPT), "the clone lacks the prompt"
    blame = checkout.blame_text("app.py", ADDED_LINE)
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
