"""A committed secret is removed in a thread and redacted. `cdg export git` must still commit
that removal, because git has no other change. --control does not redact.
"""

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET, NEW_TEXT = "Qm7xT2pLw9Rk4ZsB", "import os\nKEY = read_key()\nLIMIT = 1\n"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout(
        "alice", cluster.variables, {"settings.py": f"import os\nKEY = '{SECRET}'\nLIMIT = 1\n"}
    )
    alice.run_cdg("init", "--thread", "shop/keys")
    alice.write_file("settings.py", NEW_TEXT)
    alice.run_cdg("sync")
    if not IS_CONTROL:
        alice.run_cdg("redact", "--text", SECRET)
    result = alice.run_cdg("export", "git", "-b", "exported", check=False)
    return NEW_TEXT, result.stderr if result.returncode else alice.run_shell(
        "git show exported:settings.py"
    ).stdout


run_comparison(compute_results)
