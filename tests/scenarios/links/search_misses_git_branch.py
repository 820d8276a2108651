"""A conversation edits on `main`, creates the git branch `feature`, commits, and has another
turn. `--git-branch feature` must find it.

--control makes one more edit on `feature`.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session
from support.local_cluster import Cluster

PROMPT = "Raise the rate and commit it on a new branch"


def check_case():
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"}, cluster=Cluster())
    checkout.run_cdg("init", "--thread", "shop/rate")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit("tax.py", "7", "9")
    session.run_bash("git checkout -qb feature")
    session.run_bash("git commit -qam rate")
    session.end_turn()
    session.submit_prompt("Describe the branch")
    if IS_CONTROL:
        session.run_edit("tax.py", "9", "8")
    session.end_session()
    checkout.run_cdg("sync")
    checkout.wait_for_index()
    prompts = [
        prompt["text"]
        for prompt in checkout.run_cdg("search", "--git-branch", "feature")["prompts"]
    ]
    return bool(prompts), "the thread's prompts", prompts


run_check(check_case)
