"""A restore keeps an additional token of the administrator, whatever became of `admin.token`.

The administrator token is rotated after the backup. --control omits that.
"""

# /// cases
# default = { duration_s = 8 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster


def compute_results():
    cluster = Cluster()
    variables = cluster.create_token("admin", "*=admin")
    cluster.run_command("backup", ROOT / "backup")
    if not IS_CONTROL:
        cluster.run_command("cluster", "rotate-admin-token", "--cluster-dir", cluster.directory)
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    return "", cluster.run_command("token", "list", variables=variables, check=False).stderr


run_comparison(compute_results)
