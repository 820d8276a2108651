"""Two checkouts ran `cdg init` with one thread name under release 0.1, and the second first
syncs after the upgrade.

`one-commit`: it must become a guest, so that its `git stash -u` leaves the shared branch
unchanged. `two-commits`: it must continue as another thread. --control uses the current release
throughout.
"""

# /// cases
# one-commit = { duration_s = 1, needs = ["0.1"] }
# two-commits = { duration_s = 1, needs = ["0.1"] }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    read_cluster_files,
    start_cluster,
    sync_directories,
)
from support.releases import select_release, upgrade_cluster


def compute_results():
    select_release("current" if IS_CONTROL else "0.1")
    cluster = start_cluster()
    alice = create_repository("alice")
    bob = clone_repository(alice, "bob")
    alice.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    if "two-commits" in sys.argv:
        bob.run_shell(
            "echo unrelated > app.py; echo other > other.py; git add -A; git commit -qm other"
        )
    bob.run_shell(f"cdg init --thread {THREAD}")
    upgrade_cluster(cluster)
    alice.write_file("discount.py", "RATE = 5\n")
    sync_directories(alice, bob, alice)
    if "one-commit" in sys.argv:
        bob.run_shell("git stash -u")
        sync_directories(bob, alice)
    paths = [path.split("~")[0] for path in read_cluster_files(cluster)]
    return {"alice's branch": "main", "files of main": ["app.py", "discount.py"]}, {
        "alice's branch": alice.read_json("cdg status")["branch"],
        "files of main": paths,
    }


run_comparison(compute_results)
