"""docs/cli.md: `cdg sync` "uploads all its threads". That must hold if an administrator has
deleted this directory's thread.

--control deletes nothing.
"""

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git


def measure():
    cluster = Cluster(node_count=1)
    run_as_alice = create_user(cluster, "alice")
    checkout, worktree = create_repository("checkout", {"a.txt": "one\n"}), ROOT / "worktree"
    run_as_alice(checkout, "init", "--thread", "web/obsolete")
    run_as_alice(checkout, "sync")
    run_git(checkout, "worktree", "add", "-q", worktree)
    run_as_alice(worktree, "init", "--thread", "web/feature")
    (worktree / "a.txt").write_text("one\ntwo\n")
    run_as_alice(worktree, "status")
    run_git(checkout, "worktree", "remove", "--force", worktree)
    if not IS_CONTROL:
        cluster.run_command("threads", "delete", "web/obsolete", "--yes")
    for _ in range(3):
        print(run_as_alice(checkout, "sync", check=False).stderr.strip())
    print(run_as_alice(checkout, "status").stdout)
    is_uploaded = run_as_alice(ROOT, "clone", "web/feature", "clone", check=False).returncode == 0
    return {"is_other_thread_uploaded": True}, {"is_other_thread_uploaded": is_uploaded}


run_comparison(measure)
