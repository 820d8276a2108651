"""A guest's `git stash` must not remove the owner's work from `main`, also if it joined under 0.1.

stash: after the upgrade, the guest stashes. A clone without edits must keep the owner's line.
chmod: the guest runs `chmod +x` before the upgrade. The owner must stay on `main` and get the mode.
--control upgrades before the guest joins.
"""

# /// cases
# chmod = { duration_s = 4, needs = ["0.1"] }
# stash = { duration_s = 4, needs = ["0.1"] }
# ///

import json
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git
from support.releases import select_release, upgrade_cluster

TEXT = "one\nby alice\n"


def measure():
    select_release("0.1")
    cluster = Cluster()
    run_as_alice, run_as_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    owner = create_repository("owner", {"a.txt": "one\n", "run.sh": "true\n"})
    guest, reviewer = ROOT / "guest", ROOT / "reviewer"
    run_git(ROOT, "clone", "-q", owner, guest)
    run_as_alice(owner, "init", "--thread", "web/task")
    (owner / "a.txt").write_text(TEXT)
    run_as_alice(owner, "sync")
    if IS_CONTROL:
        upgrade_cluster(cluster)
    run_as_bob(guest, "clone", "web/task", ".")
    if sys.argv[1] == "chmod":
        (guest / "run.sh").chmod(0o755)
    if not IS_CONTROL:
        upgrade_cluster(cluster)
    run_as_alice(owner, "sync")
    run_as_bob(guest, "sync")
    run_as_alice(ROOT, "clone", "web/task", reviewer)
    if sys.argv[1] == "stash":
        run_git(guest, "stash")
    run_as_bob(guest, "sync")
    run_as_alice(reviewer, "sync")
    branch = json.loads(run_as_alice(owner, "sync", "--json").stdout)["branch"]
    is_executable = bool((owner / "run.sh").stat().st_mode & 0o100)
    return (
        {"owner_branch": "main", "reviewer_text": TEXT, "is_executable": sys.argv[1] == "chmod"},
        {
            "owner_branch": branch,
            "reviewer_text": (reviewer / "a.txt").read_text(),
            "is_executable": is_executable,
        },
    )


run_comparison(measure)
