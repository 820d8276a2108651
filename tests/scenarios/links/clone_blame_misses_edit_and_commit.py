"""One shell call edits a file, commits it and runs for another 1.5 s, as with `&& git push`.
Blame in a clone must find the prompt.

--control makes the edit in one call, and the commit in the next.
"""

import time

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.local_cluster import Cluster

PROMPT = "Set the tax rate to the regional rate, commit and push"


def check_case():
    cluster = Cluster()
    checkout = Checkout("shop", {"tax.py": "import regions\n\nTAX_RATE = 7\n"}, cluster=cluster)
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    time.sleep(2)  # The watcher has started.
    commands = [
        "sed -i 's/7/regions.load_regional_rate()/' tax.py",
        "git commit -qam rate && sleep 1.5",
    ]
    for command in commands if IS_CONTROL else [" && ".join(commands)]:
        session.run_bash(command)
    session.end_session()
    checkout.run_cdg("sync")
    assert has_prompt(checkout.blame_text("tax.py", "load_regional_rate"), PROMPT), (
        "the thread has no link"
    )
    checkout.wait_for_index()
    blame = checkout.clone_repository("clone", cluster).blame_text("tax.py", "load_regional_rate")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r} in the clone", summarize_blame(blame)


run_check(check_case)
