"""A restore suspends an administrator's token of release 0.3.1, and one command enables it.

That release replaced the administrator token by a stored one, so a backup cannot show whether
this one was configured and replaced later. --control creates it with the current release.
"""

# /// cases
# default = { duration_s = 8, needs = ["0.3.1"] }
# ///

import json

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.releases import select_release


def compute_results():
    cluster = Cluster()
    select_release("current" if IS_CONTROL else "0.3.1")
    variables = cluster.create_token("admin", "*=admin")
    select_release("current")
    cluster.run_command("backup", ROOT / "backup")
    cluster = cluster.restore_backup("restored", ROOT / "backup")

    def is_accepted():
        return not cluster.run_command("token", "list", variables=variables, check=False).returncode

    [record] = json.loads(cluster.run_command("token", "list", "--json").stdout)["tokens"]
    actual = {
        "is_accepted": is_accepted(),
        "is_listed_as_suspended": record["suspended"],
    }
    cluster.run_command("token", "enable", record["id"])
    expected = {"is_accepted": IS_CONTROL, "is_listed_as_suspended": not IS_CONTROL}
    return (expected, True), (actual, bool(wait_until(is_accepted, 30)))


run_comparison(compute_results)
