"""Blame in a plain clone must not link a person's commit to the prompt of an unmerged thread.

The person writes the same line as the thread, without cdg. With --control it is another line.
"""

# /// cases
# [default]
# duration_s = 4
# failure = '''got author=claude certainty=exact messages=\[tool: 'Edit\\nfile_path:'''
# ///

import time

from support.case import IS_CONTROL, run_check, wait_until
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.local_cluster import Cluster

PROMPT = "Add a retry limit"


def check_case():
    cluster = Cluster(node_count=1)
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"}, cluster=cluster)
    clone = checkout.clone_repository("clone", cluster)
    checkout.run_cdg("init", "--thread", "shop/abandoned")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit("tax.py", "RATE = 7\n", "RATE = 7\nMAX_RETRY_COUNT = 5\n")
    session.end_session()
    checkout.run_cdg("sync")
    assert wait_until(lambda: checkout.run_cdg("search", "retry")["prompts"], 60), (
        "the prompt is not indexed"
    )
    checkout.wait_for_index()
    time.sleep(1)  # Commit times have a resolution of 1 s.
    line = "MAX_UPLOAD_BYTES = 4096" if IS_CONTROL else "MAX_RETRY_COUNT = 5"
    clone.run_shell(f"echo '{line}' >> tax.py && git commit -qam limit")
    blame = clone.blame_text("tax.py", line)
    return not has_prompt(blame, PROMPT), "no prompt", summarize_blame(blame)


run_check(check_case)
