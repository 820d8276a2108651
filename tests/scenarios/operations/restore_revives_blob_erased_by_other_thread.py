""" "After a restore, any replica that has erased the blob erases it on the cluster at once,
without waiting for the delta to return" (docs/guarantees.md).

Alice redacts a committed file after the backup, and Bob's checkout, on another thread, erases it
too. Only Bob syncs after the restore. --control lets Alice sync too.
"""

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git

SECRET = "made-up-password-4711"


def measure():
    cluster = Cluster()
    run_as_alice, run_as_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    first, second = (
        create_repository("first", {"config.txt": f"{SECRET}\n", "a.txt": "one\n"}),
        ROOT / "second",
    )
    run_git(ROOT, "clone", "-q", first, second)
    run_as_alice(first, "init", "--thread", "web/alice")
    run_as_alice(first, "sync")
    run_as_bob(second, "init", "--thread", "web/bob")
    run_as_bob(second, "sync")
    cluster.run_command("backup", ROOT / "backup")
    run_as_alice(first, "redact", "--path", "config.txt", "--offset", 0, "--length", len(SECRET))
    run_as_bob(second, "sync")
    assert SECRET not in run_as_bob(second, "show", "HEAD:config.txt").stdout, (
        "Bob's replica has not erased the blob"
    )
    cluster.restore_backup("restored", ROOT / "backup")
    for _ in range(2):
        run_as_bob(second, "sync")
    if IS_CONTROL:
        run_as_alice(first, "sync")
    run_as_bob(ROOT, "clone", "web/bob", "clone")
    return {"new_clone_has_secret": False}, {
        "new_clone_has_secret": SECRET in (ROOT / "clone/config.txt").read_text()
    }


run_comparison(measure)
