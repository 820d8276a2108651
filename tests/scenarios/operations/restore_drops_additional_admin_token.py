"""A restore suspends a token that may have been replaced, and one command enables it.

The file `admin.token` gets a new modification time, as by a copy. Its twin is
`restore_revives_reverted_admin_token`, in which a replacement and a return have written the file.
--control keeps its time, so the token works at once.
"""

# /// cases
# default = { duration_s = 14 }
# ///

import json
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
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

    def is_accepted():
        return not cluster.run_command("token", "list", variables=variables, check=False).returncode

    [record] = json.loads(cluster.run_command("token", "list", "--json").stdout)["tokens"]
    actual = {"is_accepted": is_accepted(), "is_listed_as_suspended": record["suspended"]}
    cluster.run_command("token", "enable", record["id"])
    expected = {"is_accepted": IS_CONTROL, "is_listed_as_suspended": not IS_CONTROL}
    return (expected, True), (actual, bool(wait_until(is_accepted, 30)))


run_comparison(compute_results)
