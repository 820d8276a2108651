"""A stale save must not delete a remote change that release 0.2 wrote to the disk before the
upgrade.

--control stays on release 0.2, which keeps the change.
"""

# /// cases
# default = { duration_s = 1, needs = ["0.2"] }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, replace_text
from support.releases import select_release, upgrade_cluster

TEXT = "".join(f"line {index} of the original file\n" for index in range(20))


def measure():
    select_release("0.2")
    cluster = Cluster()
    run_as_alice, run_as_bob = create_user(cluster, "alice"), create_user(cluster, "bob")
    owner, guest = create_repository("owner", {"a.txt": TEXT}), ROOT / "guest"
    run_as_alice(owner, "init", "--thread", "web/task")
    run_as_alice(owner, "sync")
    run_as_bob(ROOT, "clone", "web/task", guest)
    editor_buffer = (owner / "a.txt").read_text()
    replace_text(guest / "a.txt", "line 1 of the original file", "the acknowledged change by bob")
    run_as_bob(guest, "sync")
    run_as_alice(owner, "sync")
    assert "by bob" in (owner / "a.txt").read_text()
    upgrade_cluster(cluster, "0.2" if IS_CONTROL else "current")
    run_as_alice(owner, "sync")
    (owner / "a.txt").write_text(
        editor_buffer.replace("line 15 of the original file", "changed_line = 15")
    )
    run_as_alice(owner, "sync")
    run_as_bob(guest, "sync")
    return ["the acknowledged change by bob", "changed_line = 15"], [
        line for line in (guest / "a.txt").read_text().splitlines() if "change" in line
    ]


run_comparison(measure)
