"""A teammate starts a thread on a commit with an agent's file, and renames that file. Blame must
still find the prompt.

--control leaves the rename out.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.local_cluster import Cluster

PROMPT = "Add retry limits"


def check_case():
    cluster = Cluster()
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"}, cluster=cluster)
    checkout.run_json("init", "--thread", "shop/limits")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_write("limits.py", "MAX_RETRY_COUNT = 5\nRETRY_DELAY_MS = 250\n")
    session.run_bash("git add -A && git commit -qm limits")
    session.end_session()
    checkout.run_json("sync")
    checkout.wait_for_index()
    teammate = checkout.clone_repository("teammate", cluster)
    teammate.run_json("init", "--thread", "shop/cleanup")
    assert has_prompt(teammate.blame_text("limits.py", "MAX_RETRY_COUNT"), PROMPT), (
        "there is no link before the rename"
    )
    if not IS_CONTROL:
        teammate.run_shell("git mv limits.py retry.py && git commit -qm rename")
    blame = teammate.blame_text("limits.py" if IS_CONTROL else "retry.py", "MAX_RETRY_COUNT")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
