"""A user whose only role is sandbox=write redacts a committed line. Alice has one repository
with a thread in `sandbox`, and then starts one in `shop`. Bob, who has no role on `sandbox`,
must keep that line on disk and in his `shop` thread. --control gives Alice a second repository
for `shop`.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

TEXT = "import os\nrequire_signature(request)\n"


def compute_results():
    cluster = Cluster()
    alice = Checkout(
        "alice", cluster.variables | cluster.create_token("alice", "*=write"), {"main.py": TEXT}
    )
    carol = Checkout(
        "carol", cluster.variables | cluster.create_token("carol", "sandbox=write"), origin=alice
    )
    bob = Checkout(
        "bob", cluster.variables | cluster.create_token("bob", "shop=write"), origin=alice
    )
    alice.run_cdg("init", "--thread", "sandbox/alice")
    alice.run_cdg("sync")
    carol.run_cdg("init", "--thread", "sandbox/carol")
    carol.run_cdg("redact", "--text", "require_signature(request)")
    alice.run_cdg("sync")
    alice.run_shell("git restore main.py")
    if IS_CONTROL:
        alice = Checkout("alice-shop", alice.variables, origin=alice)
    alice.run_cdg("init", "--thread", "shop/alice")
    alice.run_cdg("sync")
    bob.run_cdg("init", "--thread", "shop/bob")
    bob.run_cdg("sync")
    bob.run_cdg("sync")
    return {TEXT}, {bob.read_file("main.py"), read_cluster_files(cluster, "shop/bob")["main.py"]}


run_comparison(compute_results)
