"""An agent's edit is stashed while `main` is updated. One command then pops the stash, commits
the edit and merges `main`, which has changed another line of that file.

A plain clone must blame the edit on its prompt. The result varies between runs, so the case uses
`PROJECT_COUNT` projects. --control scans between the commit and the merge.
"""

# /// cases
# default = { duration_s = 25, failure = 'got .*Changed on disk', intermittent = true }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.conversations import Checkout, Session, has_prompt
from support.directories import SOURCE_TEXT
from support.local_cluster import Cluster

PROJECT_COUNT = 10
PROMPT = "Use the regional rate"
ADDED_LINE = "regional_rate = load_regional_rate(customer, order.shipping_address)\n"


def create_merged_checkout(cluster, project):
    upstream = Checkout(f"upstream/{project}", {"tax.py": SOURCE_TEXT}, user="teammate")
    checkout = upstream.clone_repository(project, cluster, "joelle")
    checkout.run_shell(f"git switch -qc feature; cdg init --thread {project}/rate")
    session = Session(checkout)
    session.submit_prompt(PROMPT)
    session.run_edit("tax.py", "value_3 =", ADDED_LINE + "value_3 =")
    session.end_turn()
    upstream.run_shell("sed -i s/value_25/renamed_25/ tax.py; git commit -qam rename")
    for command in ("git stash -q", "git switch -q main; git pull -q", "git switch -q feature"):
        checkout.run_shell(f"{command}; cdg status")
    time.sleep(1)  # Exceeds the granularity of commit times.
    checkout.run_shell(
        "git stash pop -q; git commit -qam rate; "
        + ("cdg status; " if IS_CONTROL else "")
        + "git merge -q --no-edit main; cdg sync"
    )
    assert has_prompt(checkout.blame_text("tax.py", ADDED_LINE), PROMPT)
    return checkout


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    checkouts = [create_merged_checkout(cluster, f"shop{index}") for index in range(PROJECT_COUNT)]
    checkouts[0].wait_for_index()
    wrong_candidates = []
    for checkout in checkouts:
        clone = checkout.clone_repository(f"review/{checkout.root.name}", cluster)
        blame = clone.blame_text("tax.py", ADDED_LINE)
        if not has_prompt(blame, PROMPT):
            candidates = blame["candidates"]
            wrong_candidates.append([item["messages"][-1]["text"][:21] for item in candidates])
    return [], wrong_candidates


run_comparison(compute_results)
