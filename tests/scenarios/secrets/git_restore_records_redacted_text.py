"""A secret is written in a thread, committed and redacted. `git restore` then brings it back
from HEAD, and cdg must record placeholders. --control commits the secret before the thread
starts.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET = "Qm7xT2pLw9Rk4ZsB"
TEXT = f"import os\nKEY = '{SECRET}'\n"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout(
        "alice", cluster.variables, {"settings.py": TEXT if IS_CONTROL else "import os\n"}
    )
    alice.run_cdg("init", "--thread", "shop/keys")
    alice.write_file("settings.py", TEXT)
    alice.run_shell("git commit -qam key --allow-empty")
    alice.run_cdg("sync")
    alice.run_cdg("redact", "--text", SECRET, "--thread-only")
    alice.run_shell("git restore settings.py")
    alice.run_cdg("sync")
    return TEXT.replace(SECRET, "*" * len(SECRET)), read_cluster_files(cluster, "shop/keys")[
        "settings.py"
    ]


run_comparison(compute_results)
