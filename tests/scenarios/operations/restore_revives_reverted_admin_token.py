"""A replaced administrator token must grant nothing after a restore.

The backup follows a rotation. The operator's directory then returns to the original token, as from
an old copy, so the restore must create another. --control keeps the current token.
"""

# /// cases
# default = { duration_s = 8 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster


def compute_results():
    cluster = Cluster()
    original, path = cluster.variables["CDG_TOKEN"], cluster.directory / "admin.token"
    cluster.run_command("cluster", "rotate-admin-token", "--cluster-dir", cluster.directory)
    rotated = cluster.variables["CDG_TOKEN"] = path.read_text().strip()
    cluster.run_command("backup", ROOT / "backup")
    if not IS_CONTROL:
        path.write_text(original + "\n")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    results = [
        cluster.run_command("token", "list", variables={"CDG_TOKEN": token}, check=False)
        for token in (original, rotated, cluster.variables["CDG_TOKEN"])
    ]
    return [False, IS_CONTROL, True], [result.returncode == 0 for result in results]


run_comparison(compute_results)
