"""A generation that `cdg backup` has reported without a warning must be restorable.

One bit flips in the copy of each of four objects, in a directory of under 1 MB. The cluster still
has the objects. Three more runs follow. The control flips no bit.
"""

# /// cases
# default = { duration_s = 8 }
# ///

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import sum_metric

BACKUP = ROOT / "backup"


def compute_results():
    storage, cluster = ObjectStorage("archive"), Cluster(node_count=1, shard_count=2)
    for index in range(4):
        cluster.write_messages(f"web/{index}", [generate_hex_text(20_000)])
    write_archive_settings(cluster, storage.format_settings("archive"))
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == 4)
    cluster.run_command("backup", BACKUP)
    paths = list(BACKUP.glob("objects/*/*"))
    require_trigger(paths, "the backup has no object")
    for path in [] if IS_CONTROL else paths:
        content = bytearray(path.read_bytes())
        content[100] ^= 1
        path.write_bytes(content)

    for _ in range(3):
        result = cluster.run_command("backup", BACKUP, "--keep", 2)
        print(result.stdout, result.stderr, end="")
    result = cluster.run_command(
        *("cluster", "restore", "--drill", "--backup", BACKUP, "--output-dir", ROOT / "drill"),
        *("--previous-dir", cluster.directory, "--node", "127.0.0.1:7400"),
        check=False,
    )
    return (0, ""), (result.returncode, result.stderr)


run_comparison(compute_results)
