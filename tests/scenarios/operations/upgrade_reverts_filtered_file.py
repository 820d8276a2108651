"""The upgrade from release 0.1 must keep the text of a git-crypt file that two checkouts share.

Alice upgrades, edits the file and syncs. Bob, who has edited nothing, then runs his first `cdg
sync` of the new release. Which side wins depends on random IDs, so the case uses several
threads. --control lets Bob sync before Alice's edit.
"""

import re

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, run_git
from support.releases import select_release, upgrade_cluster

THREAD_COUNT = 6
OLD_TEXT, NEW_TEXT = "host = old.example.test\n", "host = new.example.test\n"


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
        run_git(owner, "crypt", "init")
        (owner / ".gitattributes").write_text("*.conf filter=git-crypt diff=git-crypt\n")
        (owner / "app.conf").write_text("host = localhost\n")
        run_git(owner, "add", ".")
        run_git(owner, "commit", "-qm", "Add the configuration")
        run_git(ROOT, "clone", "-q", owner, guest)
        run_git(guest, "crypt", "unlock", owner / ".git/git-crypt/keys/default")
        run_as_alice(owner, "init", "--thread", f"web/task-{index}")
        run_as_alice(owner, "sync")
        run_as_bob(guest, "clone", f"web/task-{index}", ".")
        run_as_bob(guest, "sync")
        run_as_alice(owner, "sync")
        (owner / "app.conf").write_text(OLD_TEXT)
        run_as_alice(owner, "sync")
        run_as_bob(guest, "sync")
        assert (guest / "app.conf").read_text() == OLD_TEXT
        pairs.append((owner, guest))
    upgrade_cluster(cluster)
    results = []
    for owner, guest in pairs:
        run_as_alice(owner, "sync")
        if IS_CONTROL:
            run_as_bob(guest, "sync")
            run_as_alice(owner, "sync")
        (owner / "app.conf").write_text(NEW_TEXT)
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
