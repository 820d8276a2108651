"""A restore must not undo a revocation, a deletion or a redaction that followed its backup.

The lost cluster's directory and its nodes' disks are still there. The argument selects the action.
In the control the backup follows it.
"""

# /// cases
# token = { duration_s = 10 }
# thread = { duration_s = 5 }
# secret = { duration_s = 15 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import sum_metric

SECRET = "Qm7xT2pLw9Rk4ZsB"
COMMANDS = {
    "token": ["token", "revoke", "--user", "bob"],
    "thread": ["threads", "delete", "web/task", "--yes"],
    "secret": ["redact", "--store", ROOT / "laptop", "--text", SECRET],
}


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    token = cluster.create_token("bob", "web=read")
    cluster.write_messages("web/task", [SECRET], "laptop")
    cluster.run_command("backup", ROOT / "backup")
    cluster.run_command(*COMMANDS[sys.argv[1]])
    assert wait_until(lambda: sum_metric(cluster, "cdg_pending_erasures") == 0, 30, 0.5)
    assert cluster.read_messages("web/task", variables=token) != [SECRET]
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    is_readable = cluster.read_messages("web/task", variables=token) == [SECRET]
    return "unreadable", "readable" if is_readable else "unreadable"


run_comparison(compute_results)
