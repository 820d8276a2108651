"""A redaction must not overwrite the synced new value on its author's disk.

The author replaces the password of a committed URL, and another thread its host. The author then
redacts the old URL. No thread may serve the old password then. The other thread's author keeps the
new value in a quarantined file. --control omits that edit, so the password leaves that disk too.
"""

# /// cases
# default = { duration_s = 4 }
# ///

import json

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison
from support.local_cluster import Cluster

OLD_PASSWORD = "Xq7Lm2Vz9Kd4"
SECRET = f"postgres://app:{OLD_PASSWORD}@db1.internal.example/shop"


def replace_text(directory, old, new):
    path = directory / "settings.py"
    path.write_text(path.read_text().replace(old, new))


def compute_results():
    cluster, origin = Cluster(shard_count=2), ROOT / "origin"
    origin.mkdir()
    (origin / "settings.py").write_text(f'DEBUG = False\nDATABASE_URL = "{SECRET}"\nPORT = 80\n')
    run_checked("sh", "-c", "git init -q . && git add . && git commit -qm first", cwd=origin)

    def create_thread(name):
        run_checked("git", "clone", "-q", origin, ROOT / name)
        cluster.run_command("init", "--thread", f"shop/{name}", cwd=ROOT / name)
        cluster.run_command("sync", cwd=ROOT / name)
        return ROOT / name

    first = create_thread("first")
    second = create_thread("second")
    replace_text(first, OLD_PASSWORD, "R0tAtEd_pW55")
    if not IS_CONTROL:
        replace_text(second, "db1.internal.example", "pool.prod.test")
    for directory in (second, first):
        cluster.run_command("sync", cwd=directory)
    expected = [(directory / "settings.py").read_text() for directory in (first, second)]
    if IS_CONTROL:
        expected[1] = expected[1].replace(OLD_PASSWORD, "*" * len(OLD_PASSWORD))
    cluster.run_command("redact", "--text", SECRET, cwd=first, check=False)
    for directory in (first, second):
        cluster.run_command("sync", cwd=directory, check=False)
        cluster.run_command("clone", f"shop/{directory.name}", ROOT / f"{directory.name}-clone")
    served = [(ROOT / f"{name}-clone/settings.py").read_text() for name in ("first", "second")]
    status = json.loads(cluster.run_command("status", "--json", cwd=second).stdout)
    return (expected, expected[0], False, [] if IS_CONTROL else ["settings.py"]), (
        [(directory / "settings.py").read_text() for directory in (first, second)],
        served[0],
        OLD_PASSWORD in "".join(served),
        status["quarantined_paths"],
    )


run_comparison(compute_results)
