"""A guest's `git stash` must not remove the owner's work from `main`, also if the guest joined
under 0.1, and the release in the argument has migrated its directory.

--control upgrades from 0.1 directly.
"""

# /// cases
# "0.2" = { duration_s = 4, needs = ["0.1", "0.2"] }
# "0.3" = { duration_s = 4, needs = ["0.1", "0.3"] }
# ///

import json
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git
from support.releases import select_release, upgrade_cluster

TEXT = "one\nby alice\n"


def compute_results(release):
    select_release("0.1")
    cluster = Cluster()
    run_as_alice, run_as_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    owner = create_repository("owner", {"a.txt": "one\n"})
    guest, reviewer = ROOT / "guest", ROOT / "reviewer"
    run_git(ROOT, "clone", "-q", owner, guest)
    run_as_alice(owner, "init", "--thread", "web/task")
    (owner / "a.txt").write_text(TEXT)
    run_as_alice(owner, "sync")
    run_as_bob(guest, "clone", "web/task", ".")
    for next_release in ["current"] if IS_CONTROL else [release, "current"]:
        upgrade_cluster(cluster, next_release)
        run_as_alice(owner, "sync")
        run_as_bob(guest, "sync")
    run_as_alice(ROOT, "clone", "web/task", reviewer)
    run_git(guest, "stash")
    run_as_bob(guest, "sync")
    run_as_alice(reviewer, "sync")
    branch = json.loads(run_as_alice(owner, "sync", "--json").stdout)["branch"]
    return (
        {"owner_branch": "main", "reviewer_text": TEXT},
        {"owner_branch": branch, "reviewer_text": (reviewer / "a.txt").read_text()},
    )


run_comparison(compute_results, sys.argv[1])
