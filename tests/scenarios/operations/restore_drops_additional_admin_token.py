"""An additional administrator token that was never replaced must work after a restore.

The file `admin.token` gets a new modification time, as by a copy. --control keeps its time.
"""

# /// cases
# default = { duration_s = 14, failure = 'got False$' }
# ///

import json
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster


def compute_results():
    cluster = Cluster()
    time.sleep(2)
    arguments = ("token", "create", "--json", "--user", "admin", "--role", "*=admin")
    variables = {"CDG_TOKEN": json.loads(cluster.run_command(*arguments).stdout)["token"]}
    cluster.run_command("backup", ROOT / "backup")
    time.sleep(2)
    if not IS_CONTROL:
        (cluster.directory / "admin.token").touch()
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    time.sleep(6)
    result = cluster.run_command("token", "list", variables=variables, check=False)
    return True, result.returncode == 0


run_comparison(compute_results)
