"""The upgrade from release 0.1 must keep an unsynced edit of a file with a cipher filter.

Bob edits the file under 0.1. Alice upgrades and syncs before he does. Which side wins depends on
random IDs, so the case uses several threads. --control syncs Bob's edit before the upgrade.
"""

# /// cases
# default = { duration_s = 11, needs = ["0.1"] }
# ///

import re

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git
from support.releases import select_release, upgrade_cluster

THREAD_COUNT = 6
OLD_TEXT, NEW_TEXT = "host = old.example.test\n", "host = new.example.test\n"


def configure_filter(checkout):
    run_git(checkout, "config", "filter.encode.clean", "tr a-z b-za")
    run_git(checkout, "config", "filter.encode.smudge", "tr b-za a-z")


def measure():
    select_release("0.1")
    cluster = Cluster()
    run_as_alice, run_as_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    pairs = []
    for index in range(THREAD_COUNT):
        owner, guest = (
            create_repository(f"owner-{index}", {"a.txt": "one\n"}),
            ROOT / f"guest-{index}",
        )
        configure_filter(owner)
        (owner / ".gitattributes").write_text("*.conf filter=encode\n")
        (owner / "app.conf").write_text("host = localhost\n")
        run_git(owner, "add", ".")
        run_git(owner, "commit", "-qm", "Add the configuration")
        run_git(ROOT, "clone", "-qn", owner, guest)
        configure_filter(guest)
        run_git(guest, "reset", "-q", "--hard")
        run_as_alice(owner, "init", "--thread", f"web/task-{index}")
        run_as_alice(owner, "sync")
        run_as_bob(guest, "clone", f"web/task-{index}", ".")
        run_as_bob(guest, "sync")
        run_as_alice(owner, "sync")
        (owner / "app.conf").write_text(OLD_TEXT)
        run_as_alice(owner, "sync")
        run_as_bob(guest, "sync")
        assert (guest / "app.conf").read_text() == OLD_TEXT
        (guest / "app.conf").write_text(NEW_TEXT)
        run_as_bob(guest, "sync" if IS_CONTROL else "status")
        run_as_alice(owner, "sync")
        pairs.append((owner, guest))
    upgrade_cluster(cluster)
    results = []
    for owner, guest in pairs:
        run_as_alice(owner, "sync")
        run_as_bob(guest, "sync")
        print(run_as_alice(owner, "sync").stdout.replace("\n", " "))
        results.append(
            {
                re.sub("~.*", "~ID", path.name): path.read_bytes()[:60].decode("latin-1")
                for path in sorted(owner.glob("app.conf*"))
            }
        )
    return {"wrong_results": []}, {
        "wrong_results": [result for result in results if result != {"app.conf": NEW_TEXT}]
    }


run_comparison(measure)
