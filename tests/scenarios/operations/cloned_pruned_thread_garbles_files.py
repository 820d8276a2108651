"""Returning to a pruned thread that `cdg clone` has downloaded must not change the user's files.

One user edits sequentially, and clones the thread into a linked worktree. --control does not prune.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout


def compute_results():
    cluster = Cluster()
    checkout = UserCheckout("alice", cluster.variables, {"tax.py": "RATE = 7\n"})
    checkout.run_shell("cdg init --thread web/one && echo 'RATE = 8' > tax.py && cdg sync")
    checkout.run_shell("cdg init --thread web/two && echo 'RATE = 9' > tax.py")
    checkout.run_cdg("sync", *([] if IS_CONTROL else ["--prune"]))
    checkout.run_shell("git worktree add -q ../review && cd ../review && cdg clone web/one .")
    result = checkout.run_shell("cdg init --thread web/one && cdg sync && cdg status")
    print(result.stdout, result.stderr)
    return "RATE = 9\n", checkout.read_file("tax.py")


run_comparison(compute_results)
