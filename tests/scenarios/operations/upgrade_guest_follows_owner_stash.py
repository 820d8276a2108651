"""A guest that has made edits keeps its files when the owner runs `git stash`, also if it made
them under release 0.1.

--control upgrades before the guest's edit.
"""

# /// cases
# default = { duration_s = 1, needs = ["0.1"] }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git
from support.releases import select_release, upgrade_cluster


def measure():
    select_release("0.1")
    cluster = Cluster()
    run_as_alice, run_as_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    owner, guest = create_repository("owner", {"a.txt": "one\n"}), ROOT / "guest"
    run_as_alice(owner, "init", "--thread", "web/task")
    run_as_alice(owner, "sync")
    run_as_bob(ROOT, "clone", "web/task", guest)
    if IS_CONTROL:
        upgrade_cluster(cluster)
    (guest / "a.txt").write_text("one\nby bob\n")
    run_as_bob(guest, "sync")
    if not IS_CONTROL:
        upgrade_cluster(cluster)
    run_as_alice(owner, "sync")
    run_as_bob(guest, "sync")
    run_git(owner, "stash")
    run_as_alice(owner, "sync")
    run_as_bob(guest, "sync")
    return repr("one\nby bob\n"), repr((guest / "a.txt").read_text())


run_comparison(measure)
