"""One manual `cdg backup --keep 1` must not reduce the retention of the scheduled `cdg backup`.

An operator runs it once, so that no generation holds an erased secret. --control omits that
run.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster


def compute_results():
    cluster, directory = Cluster(), ROOT / "backup"
    for day in range(1, 11):
        cluster.write_messages("web/thread", [f"day {day}"])
        result = cluster.run_command("backup", directory)
        if day == 2 and not IS_CONTROL:
            cluster.run_command("backup", directory, "--keep", 1)
    print(result.stdout, result.stderr)
    return 7, len(list(directory.glob("generations/*")))


run_comparison(compute_results)
