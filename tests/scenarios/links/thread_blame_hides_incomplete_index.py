"""Blame in a thread asks about pulled text whose thread is acknowledged but not indexed yet. It
must give the prompt or a warning.

--control waits for the index.
"""

# /// cases
# default = { duration_s = 1 }
# ///

import json

from support.case import CDG, IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.local_cluster import Cluster

PROMPT = "Use the regional rate"


def check_case():
    cluster = Cluster()
    checkout = Checkout("shop", {"tax.py": "import os\nRATE = 7\n"}, cluster=cluster)
    teammate = checkout.clone_repository("teammate", cluster)
    teammate.run_json("init", "--thread", "shop/review")
    checkout.run_json("init", "--thread", "shop/rate")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit("tax.py", "7", "load_regional_rate(region)")
    session.run_bash("git commit -qam rate")
    session.end_session()
    teammate.run_shell("git pull -q")
    teammate.run_json("status")
    checkout.run_json("sync")
    if IS_CONTROL:
        checkout.wait_for_index()
    result = teammate.run_process(
        [CDG, "blame", teammate.locate_text("tax.py", "load_regional_rate"), "--json"]
    )
    blame = json.loads(result.stdout)
    return (
        has_prompt(blame, PROMPT) or "warning" in result.stderr,
        "the prompt, or a warning",
        f"{summarize_blame(blame)} stderr={result.stderr!r} coverage={blame.get('coverage')}",
    )


run_check(check_case)
