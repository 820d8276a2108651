"""Gemini CLI appends the content of each `@path` of a prompt to the `prompt` of its hook. The
content of a private file must not be uploaded that way.

`global_ignore`: The user's global git ignore file names the file, which Gemini CLI does not read.
`encrypted`: git-crypt encrypts the file. --control names the file without `@`.
"""

# /// cases
# encrypted = { duration_s = 3, needs = ["git-crypt"] }
# global_ignore = { duration_s = 3 }
# ///

import sys

from support.agent_sessions import AgentSession, list_uploaded_copies
from support.case import IS_CONTROL, ROOT, run_comparison
from support.conversations import Checkout
from support.directories import SECRET
from support.local_cluster import Cluster

THREAD = "shop/task"
CONTENT = f"license: {SECRET}\n"


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    checkout = Checkout("shop", {"tax.py": "RATE = 7\n"}, cluster=cluster)
    checkout.write_file("deploy.yaml", CONTENT)
    if sys.argv[1] == "encrypted":
        checkout.write_file(".gitattributes", "deploy.yaml filter=git-crypt diff=git-crypt\n")
        checkout.run_shell("git-crypt init; git add -A; git commit -qm deploy")
    else:
        (ROOT / "home-joelle/.config/git").mkdir(parents=True)
        (ROOT / "home-joelle/.config/git/ignore").write_text("deploy.yaml\n")
    checkout.run_json("init", "--thread", THREAD)
    session = AgentSession(checkout, "gemini")
    prompt = (
        "Why is @deploy.yaml invalid?\n--- Content from referenced files ---\n"
        f"Content from @deploy.yaml:\n{CONTENT}\n--- End of content ---"
    )
    session.send_event("prompt", text="Why is deploy.yaml invalid?" if IS_CONTROL else prompt)
    session.end_session()
    return [], list_uploaded_copies(checkout, cluster, THREAD)


run_comparison(compute_results)
