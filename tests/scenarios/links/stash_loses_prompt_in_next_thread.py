"""In an enabled repository, an agent's edit is stashed, and the next conversation pops it. It
must keep its prompt.

`unscanned`: One shell call edits and stashes, so that no scan sees the edit. `renamed`: The edit
is recorded and stashed, and then a commit renames the file. `pruned`: The edit is recorded and
stashed, and `cdg sync --prune` runs in the next conversation. --control pops the stash in the
same conversation.
"""

# /// cases
# pruned = { duration_s = 4 }
# renamed = { duration_s = 3 }
# unscanned = { duration_s = 3 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.local_cluster import Cluster

PROMPT = "Use the regional rate"


def check_case():
    checkout = Checkout(
        "shop",
        {
            "tax.py": (
                "import os\n\nRATE = 7\n\ndef compute_tax(amount):\n    return amount * RATE / "
                "100\n"
            )
        },
        cluster=Cluster() if sys.argv[1] == "pruned" else None,
    )
    checkout.enable_recording()
    session, path = Session(checkout), "tax.py"
    session.submit_prompt(PROMPT)
    time.sleep(2)  # The watcher has made its first scans.
    if sys.argv[1] == "unscanned":
        session.run_bash("sed -i 's/7/load_regional_rate(region)/' tax.py && git stash -q")
    else:
        session.run_edit(path, "7", "load_regional_rate(region)")
        session.run_bash("git stash -q")
    if sys.argv[1] == "renamed":
        session.run_bash("git mv tax.py rates.py && git commit -qm rename")
        path = "rates.py"
    if IS_CONTROL:
        session.end_turn()
    else:
        session.end_session()
        session = Session(checkout)
    session.submit_prompt("Restore the stash")
    if sys.argv[1] == "pruned":
        time.sleep(1)  # The watcher has left the earlier thread.
        checkout.run_cdg("sync", "--prune")
    session.run_bash("git stash pop -q")
    session.end_session()
    blame = checkout.blame_text(path, "load_regional_rate")
    return has_prompt(blame, PROMPT), f"the prompt {PROMPT!r}", summarize_blame(blame)


run_check(check_case)
