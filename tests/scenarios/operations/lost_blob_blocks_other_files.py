"""A blob that the cluster has lost does not keep a thread's other files from its checkouts.

After a restore without `--previous-dir`, the cluster refuses a writer's copy of a redacted blob.
That writer then edits a text file. With --control, the blob has no redaction, so it returns.
"""

# /// cases
# default = { duration_s = 6 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET, THREAD, Directory, create_repository
from support.local_cluster import Cluster


def compute_results():
    cluster = Cluster(node_count=1)
    alice = create_repository("alice", {"notes.txt": "first\n"})
    alice.variables = dict(cluster.variables)
    alice.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    cluster.run_command("clone", THREAD, ROOT / "existing")
    cluster.run_command("backup", ROOT / "backup")
    alice.write_file("key.bin", b"\xff" + SECRET.encode() + b"suffix")
    alice.run_shell("cdg sync")
    if not IS_CONTROL:
        alice.run_shell(f"cdg redact --path key.bin --offset 1 --length {len(SECRET)}")
    cluster.run_command("clone", THREAD, ROOT / "bob")

    cluster.kill_nodes()
    cluster = Cluster("restored", node_count=1, restore_options=["--backup", ROOT / "backup"])
    bob = Directory("bob")
    bob.variables = cluster.variables | cluster.create_token("bob", "shop=write")
    bob.write_file("notes.txt", "first\nsecond\n")
    bob.run_shell("cdg sync")
    results = {
        "existing": cluster.run_command("sync", cwd=ROOT / "existing", check=False),
        "new": cluster.run_command("clone", THREAD, ROOT / "new", check=False),
    }
    expected_text = bob.read_file("notes.txt")
    failures = {
        name: result.stderr
        for name, result in results.items()
        if Directory(name).read_file("notes.txt") != expected_text
        or ("did not write key.bin" in result.stdout) == IS_CONTROL
    }
    # A file that was not written is not taken for a deletion.
    cluster.run_command("sync", cwd=ROOT / "new")
    bob.run_shell("cdg sync")
    return ({}, True), (failures, (ROOT / "bob/key.bin").exists())


run_comparison(compute_results)
