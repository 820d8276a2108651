"""A node of release 0.3.1 withholds no text, so `cdg redact` must not say that the cluster does.

One of three nodes is upgraded. The command must erase the text before it returns, also with
--no-wait. With --control, the upgrade is finished first.
"""

# /// cases
# default = { duration_s = 15, needs = ["0.3.1"] }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET
from support.local_cluster import Cluster
from support.releases import select_release, stop_nodes
from support.user_checkouts import UserCheckout

THREADS = [f"shop/task-{index}" for index in range(12)]


def compute_results():
    select_release("0.3.1")
    cluster = Cluster()
    for thread in THREADS:
        cluster.write_messages(thread, [f"key {SECRET}"])
    select_release("current")
    for node_id in (1, 2, 3) if IS_CONTROL else (1,):
        stop_nodes(cluster, node_id)
        cluster.start_nodes(node_id)
        cluster.require_health()
    if IS_CONTROL:
        cluster.run_command("cluster", "upgrade", "--finish")
    variables = cluster.variables | cluster.create_token("alice", "shop=write")
    own = UserCheckout("alice", variables, {"a.txt": "a\n"})
    own.run_cdg("init", "--thread", "shop/own")
    own.run_cdg("sync")

    result = own.run_cdg("redact", "--text", SECRET, "--no-wait")
    texts = [cluster.read_messages(thread) for thread in THREADS]
    return (
        (IS_CONTROL, [["key " + "*" * len(SECRET)]] * len(THREADS)),
        ("no longer serves" in result.stdout + result.stderr, texts),
    )


run_comparison(compute_results)
