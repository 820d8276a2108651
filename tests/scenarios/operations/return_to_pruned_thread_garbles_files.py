"""Returning to an earlier thread with `cdg init` must not change the user's files.

One user edits sequentially. `explicit` prunes with `cdg sync --prune`; `idle` sets the times of the
state files 15 days back, so that a plain `cdg sync` prunes. --control does not prune.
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
    checkout = UserCheckout("alice", cluster.variables, {"tax.py": "RATE = 7\n"})
    checkout.run_cdg("init", "--thread", "web/one")
    checkout.write_file("tax.py", "RATE = 8\n")
    checkout.write_file("new.py", "LIMIT = 1\n")
    checkout.write_file("scratch.py", "print(1)\n")
    checkout.run_cdg("sync")
    checkout.run_cdg("init", "--thread", "web/two")
    expected = {"tax.py": "RATE = 9\n", "new.py": "LIMIT = 2\n"}
    for path, text in expected.items():
        checkout.write_file(path, text)
    checkout.run_shell("rm scratch.py")
    checkout.run_cdg("sync")
    if not IS_CONTROL and sys.argv[1] == "explicit":
        checkout.run_cdg("sync", "--prune")
    elif not IS_CONTROL:
        for _ in range(2):
            checkout.run_shell("find .git/cdg -exec touch -d '15 days ago' {} +")
            print(checkout.run_cdg("sync").stdout)
    checkout.run_cdg("init", "--thread", "web/one")
    checkout.run_cdg("sync")
    return expected, {path.name: path.read_text() for path in checkout.root.glob("*.py*")}


run_comparison(compute_results)
