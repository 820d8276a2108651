"""Blame in a plain clone is exact only for a commit that the thread has recorded.

Twins: a person squashes the thread's change, or types the same line without cdg. Both give equal
commits, so both links are inferred. With --control the person types another line.
"""

# /// cases
# default = { duration_s = 4 }
# ///

import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.conversations import Checkout, Session, has_prompt
from support.local_cluster import Cluster

PROMPT = "Add a retry limit"


def compute_results():
    cluster = Cluster(node_count=1)
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"}, cluster=cluster)
    clone = checkout.clone_repository("clone", cluster)
    checkout.run_json("init", "--thread", "shop/abandoned")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit("tax.py", "RATE = 7\n", "RATE = 7\nMAX_RETRY_COUNT = 5\n")
    session.end_session()
    checkout.run_shell("git commit -qam work")
    checkout.run_json("sync")
    assert wait_until(lambda: checkout.run_json("search", "retry")["prompts"], 60), (
        "the prompt is not indexed"
    )
    checkout.wait_for_index()
    time.sleep(1)  # Commit times have a resolution of 1 s.
    line = "MAX_RETRY_COUNT = 5"
    typed_line = "MAX_UPLOAD_BYTES = 4096" if IS_CONTROL else line
    clone.run_shell("git tag start && git fetch -q origin && git tag work FETCH_HEAD")
    actual = {}
    for name, text, command in [
        ("typed", typed_line, f"echo '{typed_line}' >> tax.py && git commit -qam limit"),
        ("squashed", line, "git merge -q --squash work && git commit -qm squash"),
        ("merged", line, "git merge -q work"),
    ]:
        clone.run_shell(f"git reset -q --hard start && {command}")
        blame = clone.blame_text("tax.py", text)
        actual[name] = blame["certainty"] if has_prompt(blame, PROMPT) else None
    typed_certainty = None if IS_CONTROL else "inferred"
    return {"typed": typed_certainty, "squashed": "inferred", "merged": "exact"}, actual


run_comparison(compute_results)
