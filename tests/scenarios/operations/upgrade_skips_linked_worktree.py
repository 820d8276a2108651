""" "The first command moves the state of release 0.1 here, with that of all worktrees and forks"
(docs/checkouts.md).

Release 0.1 recorded a thread only in a linked git worktree. After the upgrade, the main checkout
starts a thread and syncs, and the worktree is removed. --control also runs 0.1's `cdg init` in
the main checkout.
"""

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git
from support.releases import select_release, upgrade_cluster


def measure():
    select_release("0.1")
    cluster = Cluster()
    run_as_alice = create_user(cluster, "alice")
    checkout, worktree = create_repository("checkout", {"a.txt": "one\n"}), ROOT / "worktree"
    run_git(checkout, "worktree", "add", "-q", worktree)
    if IS_CONTROL:
        run_as_alice(checkout, "init", "--thread", "web/earlier")
    run_as_alice(worktree, "init", "--thread", "web/feature")
    run_as_alice(worktree, "sync")
    (worktree / "a.txt").write_text("one\nsaved under 0.1\n")
    run_as_alice(worktree, "status")
    run_git(worktree, "commit", "-qam", "Add a line")
    upgrade_cluster(cluster)
    run_as_alice(checkout, "init", "--thread", "web/next")
    run_as_alice(checkout, "sync")
    print(run_as_alice(checkout, "status").stdout)
    run_git(checkout, "worktree", "remove", worktree)
    run_as_alice(checkout, "sync")
    run_as_alice(ROOT, "clone", "web/feature", "clone")
    return repr("one\nsaved under 0.1\n"), repr((ROOT / "clone/a.txt").read_text())


run_comparison(measure)
