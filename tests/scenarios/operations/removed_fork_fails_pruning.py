"""A sync must prune a thread whose fork was removed before a redaction.

`explicit` passes --prune; `idle` sets the times of the state files 15 days back. --control omits
the redaction.
"""

# /// cases
# explicit = { duration_s = 4 }
# idle = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout


def compute_results():
    cluster = Cluster()
    checkout = UserCheckout("alice", cluster.variables, {"app.py": "import os\n"})
    checkout.run_shell(
        "set -e; cdg init --thread web/one; echo Zq81xk0PLm3vvT7 >> app.py; cdg fork ../fork;"
        "cdg sync; rm -r ../fork"
    )
    if not IS_CONTROL:
        checkout.run_cdg("redact", "--text", "Zq81xk0PLm3vvT7")
    checkout.run_cdg("init", "--thread", "web/two")
    for _ in range(4):
        if sys.argv[1] == "idle":
            checkout.run_shell("find .git/cdg -exec touch -d '15 days ago' {} +")
        options = ["--prune"] if sys.argv[1] == "explicit" else []
        result = checkout.run_cdg("sync", *options, check=False)
    print(result.stdout, result.stderr)
    store_count = len(list(checkout.root.glob(".git/cdg/stores/*")))
    return {"exit_status": 0, "store_count": 1}, {
        "exit_status": result.returncode,
        "store_count": store_count,
    }


run_comparison(compute_results)
