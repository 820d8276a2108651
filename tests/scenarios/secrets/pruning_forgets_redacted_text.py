"""Pruning an unrelated thread must not let a redacted secret be uploaded again.

The secret was committed during the thread, and `git restore` writes it again. --control syncs
without --prune.
"""

# /// cases
# default = { duration_s = 10 }
# ///

import time

from support.case import IS_CONTROL, list_files_containing, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout

SECRET = "Zq81xk0PLm3vvT7wRb52"


def compute_results():
    cluster = Cluster()
    checkout = UserCheckout("alice", cluster.variables, {"app.py": "import os\n"})
    checkout.run_cdg("init", "--thread", "web/earlier")
    checkout.run_cdg("sync")
    checkout.run_cdg("init", "--thread", "web/current")
    checkout.write_file("app.py", f"import os\nKEY = {SECRET}\nPORT = 1\n")
    checkout.run_cdg("sync")
    checkout.run_shell("git commit -qam key")
    checkout.run_cdg("redact", "--path", "app.py", "--offset", 16, "--length", len(SECRET))
    assert SECRET not in checkout.read_file("app.py")
    checkout.run_cdg("sync", *([] if IS_CONTROL else ["--prune"]))
    print(list(checkout.root.glob(".git/cdg/blobs/erased/*")))
    checkout.run_shell("git restore app.py")
    print(checkout.run_cdg("sync").stdout, checkout.run_cdg("status").stdout)
    time.sleep(5)
    clone = UserCheckout("clone", cluster.variables)
    cluster.run_command("clone", "web/current", clone.root)
    print(clone.read_file("app.py"))
    return {"clone_has_secret": False, "nodes_have_secret": False}, {
        "clone_has_secret": SECRET in clone.read_file("app.py"),
        "nodes_have_secret": bool(list_files_containing(cluster.directory, SECRET)),
    }


run_comparison(compute_results)
