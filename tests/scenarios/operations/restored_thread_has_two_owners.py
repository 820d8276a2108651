"""Git commands never change another checkout, also after a restore has lost the thread.

Bob initializes Alice's lost name at the same commit. After she returns, he runs `git stash -u`.
--control takes the backup after Alice's sync, so that Bob becomes a guest.
"""

# /// cases
# default = { duration_s = 4 }
# ///

import json

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git


def compute_results():
    cluster = Cluster()
    run_alice, run_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    first, second = create_repository("first", {"a.txt": "base\n"}), ROOT / "second"
    run_git(ROOT, "clone", "-q", first, second)
    cluster.run_command("backup", ROOT / "backup")
    run_alice(first, "init", "--thread", "web/hotfix")
    (first / "a.txt").write_text("base\nby alice\n")
    run_alice(first, "sync")
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    cluster.restore_backup("restored", ROOT / "backup")
    run_bob(second, "init", "--thread", "web/hotfix")
    run_bob(second, "sync")
    run_alice(first, "sync")
    run_bob(second, "sync")
    run_git(second, "stash", "-u")
    run_bob(second, "sync")
    thread = json.loads(run_alice(first, "sync", "--json").stdout)["thread"]
    run_alice(ROOT, "clone", thread, "clone")
    return "base\nby alice\n", (ROOT / "clone/a.txt").read_text()


run_comparison(compute_results)
