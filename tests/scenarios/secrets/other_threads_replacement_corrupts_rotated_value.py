"""A redaction must not overwrite the synced new value on its author's disk.

The author replaces the password of a committed URL, and another thread its host. The author then
redacts the old URL. --control omits the other thread's edit.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison
from support.local_cluster import Cluster

SECRET = "postgres://app:Xq7Lm2Vz9Kd4@db1.internal.example/shop"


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
    replace_text(first, "Xq7Lm2Vz9Kd4", "R0tAtEd_pW55")
    if not IS_CONTROL:
        replace_text(second, "db1.internal.example", "pool.prod.test")
    for directory in (second, first):
        cluster.run_command("sync", cwd=directory)
    expected = (first / "settings.py").read_text()
    cluster.run_command("redact", "--text", SECRET, cwd=first, check=False)
    for directory in (first, second):
        cluster.run_command("sync", cwd=directory, check=False)
    has_password = "Xq7Lm2Vz9Kd4" in (second / "settings.py").read_text()
    return (expected, False), ((first / "settings.py").read_text(), has_password)


run_comparison(compute_results)
