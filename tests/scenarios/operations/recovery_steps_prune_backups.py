"""Step 6 of the disaster recovery, as written, must not delete generations that the operator
keeps.

The operator keeps 30 generations, and restores an older one. --control repeats `--keep 30` in
step 6.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster


def compute_results():
    cluster, directory = Cluster(), ROOT / "backup"
    for generation in range(1, 13):
        cluster.write_messages("web/thread", [f"message {generation}"])
        cluster.run_command("backup", directory, "--keep", 30)
    cluster = cluster.restore_backup("restored", directory, "--generation", 3)
    result = cluster.run_command("backup", directory, *(["--keep", 30] if IS_CONTROL else []))
    print(result.stdout, result.stderr)
    return list(range(1, 14)), sorted(int(path.stem) for path in directory.glob("generations/*"))


run_comparison(compute_results)
