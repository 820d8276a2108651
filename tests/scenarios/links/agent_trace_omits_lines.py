"""`cdg export agent-trace` must give the contributor `ai` to a line that `cdg blame` links to an
agent's call in the previous thread.

`committed`: The file was committed, and the current thread has not edited it. --control edits
another line of it. `clone`: The file is uncommitted, and the export runs in a `cdg clone` of the
current thread. --control runs it in the checkout.
"""

# /// cases
# clone = { duration_s = 4 }
# committed = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.conversations import Checkout, Session
from support.local_cluster import Cluster


def check_case():
    is_committed, cluster = sys.argv[1] == "committed", Cluster()
    checkout = Checkout(
        "shop", {"limits.py": "import os\n", "tax.py": "import os\n"}, cluster=cluster
    )
    checkout.enable_recording()
    session = Session(checkout)
    session.submit_prompt("Add a retry limit")
    session.run_edit(
        "limits.py", "import os\n", "MAX_RETRY_COUNT = load_retry_count()\nimport os\n"
    )
    if is_committed:
        session.run_bash("git commit -qam limit")
    session.end_session()
    session = Session(checkout)
    session.submit_prompt("Add a region")
    session.run_edit(
        "limits.py" if is_committed and IS_CONTROL else "tax.py",
        "import os\n",
        "import os\nREGION = 'north'\n",
    )
    session.end_session()
    checkout.run_json("sync")
    checkout.wait_for_index()
    if not is_committed and not IS_CONTROL:
        checkout.run_json("clone", checkout.run_json("status")["thread"], ROOT / "clone")
        checkout = Checkout("clone", user="reviewer", cluster=cluster)
    assert checkout.blame_text("limits.py", "MAX_RETRY_COUNT")["author"] == "claude", (
        "blame does not name the agent"
    )
    contributors = [
        conversation["contributor"]["type"]
        for file in checkout.run_json("export", "agent-trace")["files"]
        if file["path"] == "limits.py"
        for conversation in file["conversations"]
        if any(lines["start_line"] == 1 for lines in conversation["ranges"])
    ]
    return (
        contributors == ["ai"],
        "contributors ['ai'] for limits.py:1, which blame gives to claude",
        contributors,
    )


run_check(check_case)
