"""A replaced administrator token must grant nothing after a restore.

A backup runs between steps 1 and 2 of a replacement. The operator later returns to the original
token. --control takes the backup after step 3.
"""

# /// cases
# default = { duration_s = 25 }
# ///

import json
import re
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.certificates import restart_in_turn
from support.local_cluster import Cluster


def create_admin_token(cluster):
    arguments = ("token", "create", "--json", "--user", "admin", "--role", "*=admin")
    return json.loads(cluster.run_command(*arguments).stdout)


def configure_token(cluster, record):
    (cluster.directory / "admin.token").write_text(record["token"] + "\n")
    cluster.variables["CDG_TOKEN"] = record["token"]
    for path in cluster.directory.glob("node-*/cdg.toml"):
        line = f'admin_token_hash = "{record["hash"]}"'
        path.write_text(re.sub(r"admin_token_hash = .*", line, path.read_text()))
    restart_in_turn(cluster)
    time.sleep(6)


def is_accepted(cluster, record):
    variables = {"CDG_TOKEN": record["token"]}
    return cluster.run_command("token", "list", variables=variables, check=False).returncode == 0


def compute_results():
    cluster = Cluster()
    configuration = (cluster.directory / "node-1/cdg.toml").read_text()
    original_hash = re.search(r"admin_token_hash = .(\w+)", configuration)[1]
    original = {"token": cluster.variables["CDG_TOKEN"], "hash": original_hash}
    replaced = create_admin_token(cluster)
    cluster.run_command("backup", ROOT / "backup")
    configure_token(cluster, replaced)
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    configure_token(cluster, original)
    assert wait_until(lambda: not is_accepted(cluster, replaced), 60)
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    time.sleep(6)
    return {"is_accepted": False}, {"is_accepted": is_accepted(cluster, replaced)}


run_comparison(compute_results)
