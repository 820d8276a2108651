"""One conversation makes two commits of one file. After the first is merged, a teammate changes
its lines. The conversation's checkout then rebases the second commit, without a conflict.

A plain clone must blame the second commit's line on its prompt.
With --control the teammate changes a line that the conversation did not write.
"""

# /// cases
# default = { duration_s = 10, failure = 'got .*\(not recorded\)' }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.directories import SOURCE_TEXT
from support.local_cluster import Cluster

PROMPT = "Use the regional rate"
FIRST_TEXT = "".join(f'limit_{index} = load_limit("group_{index}")\n' for index in range(6))
SECOND_TEXT = "regional_rate = load_regional_rate(customer, order.shipping_address)\n"


def check_case():
    cluster = Cluster(node_count=1, shard_count=2)
    upstream = Checkout("upstream/shop", {"tax.py": SOURCE_TEXT}, user="teammate")
    checkout = upstream.clone_repository("shop", cluster, "joelle")
    checkout.run_shell("cdg init --thread shop/rate")
    session = Session(checkout)
    session.submit_prompt("Add the limits")
    session.run_edit("tax.py", "value_3 =", FIRST_TEXT + "value_3 =")
    session.run_bash("git commit -qam limits")
    session.end_turn()
    upstream.run_shell(f"git pull -q {checkout.root} main")
    expression = "s/value_15/renamed_15/" if IS_CONTROL else "s/load_limit/fetch_limit/"
    upstream.run_shell(f"sed -i {expression} tax.py; git commit -qam rename")

    session.submit_prompt(PROMPT)
    session.run_edit("tax.py", "value_25 =", SECOND_TEXT + "value_25 =")
    session.run_bash("git commit -qam rate")
    session.run_bash("git pull -q --rebase")
    session.end_session()
    checkout.run_json("sync")
    assert has_prompt(checkout.blame_text("tax.py", SECOND_TEXT), PROMPT)
    checkout.wait_for_index()

    clone = checkout.clone_repository("review/shop", cluster)
    blame = clone.blame_text("tax.py", SECOND_TEXT)
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
