"""A restore with `--previous-dir` accepts a writer's copy of a redacted blob that has a result.

The cluster that records the result is itself a restore, so the key passes through two restores.
The twin `other_key` omits `--previous-dir` from the second one, which must then not serve the copy.
--control takes the backup after the redaction, so that no copy is needed.
"""

# /// cases
# default = { duration_s = 5 }
# other_key = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET, THREAD, Directory, create_repository
from support.local_cluster import Cluster

HAS_OTHER_KEY = "other_key" in sys.argv


def compute_results():
    cluster = Cluster(node_count=1)
    cluster.run_command("backup", ROOT / "backup")
    cluster = cluster.restore_backup("first", ROOT / "backup")
    alice = create_repository("alice")
    alice.variables = cluster.variables | cluster.create_token("alice", "shop=write")
    alice.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    cluster.run_command("backup", ROOT / "backup")
    alice.write_file("key.bin", b"\xff" + SECRET.encode() + b"suffix")
    alice.run_shell(f"cdg sync; cdg redact --path key.bin --offset 1 --length {len(SECRET)}")
    cluster.run_command("clone", THREAD, ROOT / "bob")
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")

    if HAS_OTHER_KEY:
        cluster.kill_nodes()
        cluster = Cluster("second", node_count=1, restore_options=["--backup", ROOT / "backup"])
    else:
        cluster = cluster.restore_backup("second", ROOT / "backup")
    cluster.run_command(
        "sync", cwd=ROOT / "bob", variables=cluster.create_token("bob", "shop=write")
    )
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        assert "key.bin" in replica.call_method("list_files")["paths"]
    cluster.run_command("clone", THREAD, ROOT / "carol", check=False)
    is_served = IS_CONTROL or not HAS_OTHER_KEY
    expected = "\ufffd" + "*" * len(SECRET) + "suffix" if is_served else None
    return expected, Directory("carol").read_file("key.bin")


run_comparison(compute_results)
