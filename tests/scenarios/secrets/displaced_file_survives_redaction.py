"""A sync replaces a file that holds a secret, and the directory starts its next thread within 10
s. A later `cdg redact --text` there must erase the replaced copy. --control stays on the first
thread.
"""

import os
import time

from support.case import IS_CONTROL, list_files_containing, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout("alice", cluster.variables, {"main.py": "import os\n"})
    bob = Checkout("bob", cluster.variables, origin=alice)
    alice.run_cdg("init", "--thread", "shop/first")
    alice.run_cdg("sync")
    bob.run_cdg("clone", "shop/first", ".")
    for text in [f"import os\nKEY = '{SECRET}'\n", "import os\n"]:
        alice.write_file("main.py", text)
        alice.run_cdg("sync")
        bob.run_cdg("sync")
    if not IS_CONTROL:
        bob.run_cdg("init", "--thread", "shop/second")
    time.sleep(11)  # The retention period of displaced files.
    bob.run_cdg("redact", "--text", SECRET)
    bob.run_cdg("sync")
    return [], [os.path.relpath(path, bob.root) for path in list_files_containing(bob.root, SECRET)]


run_comparison(compute_results)
