"""`cdg sync --prune` must free space on a full disk. --control does not fill the disk."""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.network_cluster import mount_tmpfs
from support.user_checkouts import UserCheckout


def compute_results():
    cluster = Cluster()
    mount_tmpfs(ROOT / "disk", 80)
    checkout = UserCheckout("disk/alice", cluster.variables, {"a.txt": "a\n"})
    checkout.variables["CDG_AUTHOR"] = "alice"
    checkout.run_shell(
        "cdg init --thread web/one; head -c 3000000 /dev/urandom | base64 > large.txt"
    )
    checkout.run_shell("cdg sync; rm large.txt; cdg sync")
    checkout.run_shell("cdg init --thread web/two; cdg sync; sleep 3; cdg sync")
    if not IS_CONTROL:
        checkout.run_shell("cat /dev/zero > ../filler", check=False)
    result = checkout.run_cdg("sync", "--prune", check=False)
    print(result.stdout, result.stderr)
    return {"store_count": 1}, {"store_count": len(list(checkout.root.glob(".git/cdg/stores/*")))}


run_comparison(compute_results)
