"""After `cdg login`, `cdg redact --text TEXT --allow` must work as the redaction did. --control
also sets CDG_SERVER.
"""

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

TEXT = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster = Cluster(node_count=1)
    cluster.run_command("login")
    alice = Checkout(
        "alice", {"CDG_SERVER": cluster.addresses[1]} if IS_CONTROL else {}, {"main.py": TEXT}
    )
    alice.run_cdg("init", "--thread", "shop/keys")
    alice.run_cdg("redact", "--text", TEXT)
    result = alice.run_cdg("redact", "--text", TEXT, "--allow", check=False)
    print(result.stderr)
    return {"exit_status": 0}, {"exit_status": result.returncode}


run_comparison(compute_results)
