"""A refused sync of a deleted thread must store none of its content on the nodes.

--control writes the content as a text file, which needs no blob.
"""

# /// cases
# default = { duration_s = 8 }
# ///

import time

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout

CONTENT = "Zq81xk0PLm3vvT7wRb52"


def compute_results():
    cluster = Cluster()
    variables = cluster.variables | cluster.create_token("alice", "web=write")
    checkout = UserCheckout("alice", variables, {"app.py": "import os\n"})
    checkout.run_cdg("init", "--thread", "web/private")
    checkout.run_cdg("sync")
    checkout.write_file("customers.db", (b"" if IS_CONTROL else b"\xff") + CONTENT.encode())
    checkout.run_cdg("status")
    cluster.run_command("threads", "delete", "web/private", "--yes")
    for _ in range(3):
        assert "was deleted" in checkout.run_cdg("sync", check=False).stderr
    cluster.run_command("threads", "delete", "web/private", "--yes")
    time.sleep(4)
    cluster.run_command("backup", ROOT / "backup")
    directories = (cluster.directory, ROOT / "backup")
    return [0, 0], [len(list_files_containing(directory, CONTENT)) for directory in directories]


run_comparison(compute_results)
