"""A thread that a restore has lost must not merge with an unrelated one that takes its name.

Before Bob takes the name, a replica of Alice's thread contacts the restored cluster and uploads
nothing. `reader`: a clone with the role read syncs. `dry_run`: Alice runs `cdg redact --dry-run`.
--control omits that contact.
"""

# /// cases
# dry_run = { duration_s = 4 }
# reader = { duration_s = 4 }
# ///

import json
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git


def compute_results():
    cluster = Cluster()
    run_alice, run_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    run_carol = create_user(cluster, "carol", "web=read")
    first, second = create_repository("first", {"a.txt": "release 1\n"}), ROOT / "second"
    run_git(ROOT, "clone", "-q", first, second)
    (second / "a.txt").write_text("release 2\n")
    run_git(second, "commit", "-qam", "Release 2")
    cluster.run_command("backup", ROOT / "backup")
    run_alice(first, "init", "--thread", "web/hotfix")
    (first / "a.txt").write_text("release 1\nby alice\n")
    run_alice(first, "sync")
    run_carol(ROOT, "clone", "web/hotfix", "guest")
    cluster.restore_backup("restored", ROOT / "backup")
    if not IS_CONTROL and "dry_run" in sys.argv:
        run_alice(first, "redact", "--dry-run", "--text", "any text", check=False)
    elif not IS_CONTROL:
        run_carol(ROOT / "guest", "sync")
    run_bob(second, "init", "--thread", "web/hotfix")
    run_bob(second, "sync")
    run_alice(first, "sync", check=False)
    run_carol(ROOT / "guest", "sync", check=False)
    threads = json.loads(cluster.run_command("threads", "--json").stdout)["threads"]
    return {"thread_count": 2, "guest_files": ["a.txt"]}, {
        "thread_count": len(threads),
        "guest_files": sorted(path.name for path in (ROOT / "guest").glob("a.txt*")),
    }


run_comparison(compute_results)
