"""A secret is only on this disk. `cdg redact --text --dry-run` must only list, and so must not
upload it. --control runs `cdg status` instead.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = UserCheckout("alice", cluster.variables, {"settings.py": "import os\n"})
    alice.run_cdg("init", "--thread", "shop/keys")
    alice.run_cdg("sync")
    alice.write_file("settings.py", f"import os\nKEY = '{SECRET}'\n")
    alice.run_cdg(
        *(["status"] if IS_CONTROL else ["redact", "--text", SECRET, "--dry-run"]), check=False
    )
    return [], [
        path for path, text in read_cluster_files(cluster, "shop/keys").items() if SECRET in text
    ]


run_comparison(compute_results)
