"""After a restore, step 5 of the procedure must be able to end the access of a replaced
administrator token.

The administrator token is replaced once before the backup and once after it, as
docs/operations.md describes. --control takes the backup after the second replacement.
"""

import json
import re

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.releases import stop_nodes


def replace_admin_token(cluster):
    record = json.loads(
        cluster.run_command(
            "token", "create", "--json", "--user", "admin", "--role", "*=admin"
        ).stdout
    )
    (cluster.directory / "admin.token").write_text(record["token"] + "\n")
    cluster.variables["CDG_TOKEN"] = record["token"]
    for node_id in list(cluster.nodes):
        path = cluster.directory / f"node-{node_id}/cdg.toml"
        path.write_text(
            re.sub(
                r'admin_token_hash = "\w+"',
                f'admin_token_hash = "{record["hash"]}"',
                path.read_text(),
            )
        )
        stop_nodes(cluster, node_id)
        cluster.start_nodes(node_id)
        cluster.require_health()
    return record


def is_token_accepted(cluster, record):
    return (
        cluster.run_command(
            "token", "list", check=False, variables={"CDG_TOKEN": record["token"]}
        ).returncode
        == 0
    )


def measure():
    cluster = Cluster()
    cluster.write_messages("web/task", ["hello"])
    leaked = replace_admin_token(cluster)
    if not IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    replace_admin_token(cluster)
    assert wait_until(lambda: not is_token_accepted(cluster, leaked), 15), (
        "the replaced token works before the restore"
    )
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    restored = cluster.restore_backup("restored", ROOT / "backup")
    result = restored.run_command("token", "revoke", leaked["id"], check=False)
    print(f"cdg token revoke: exit {result.returncode}: {result.stderr.strip()}")
    is_refused = wait_until(lambda: not is_token_accepted(restored, leaked), 10)
    return (
        "the replaced token is refused",
        "the replaced token is refused" if is_refused else "the replaced token still has *=admin",
    )


run_comparison(measure)
