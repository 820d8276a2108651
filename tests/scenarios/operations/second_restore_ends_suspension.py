"""A second restore must keep the suspension that nobody has ended on the first restored cluster.

The first restore suspends users' tokens, because of what followed the last backup. The operator
inspects that cluster, and restores the earlier generation instead, with `restored` as
--previous-dir. Nobody runs `cdg token enable`. The control omits the second restore.

token: Bob's token was revoked, and the first disks are lost.
secret: a secret was redacted, and the first disks show that.
"""

# /// cases
# token = { duration_s = 15 }
# secret = { duration_s = 20 }
# ///

import shutil
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

SECRET = "Qm7xT2pLw9Rk4ZsB"


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    token = cluster.create_token("bob", "web=read")
    cluster.write_messages("web/task", [SECRET], "laptop")
    for _ in range(2):
        cluster.run_command("backup", ROOT / "backup")
    if "token" in sys.argv:
        cluster.run_command("token", "revoke", "--user", "bob")
        cluster.kill_nodes()
        shutil.rmtree(cluster.directory / "node-1")
    else:
        cluster.run_command("redact", "--store", ROOT / "laptop", "--text", SECRET)
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    assert cluster.read_messages("web/task") == [SECRET]
    if not IS_CONTROL:
        cluster = cluster.restore_backup("restored-again", ROOT / "backup", "--generation", 1)
    is_readable = cluster.read_messages("web/task", variables=token) == [SECRET]
    return "unreadable", "readable" if is_readable else "unreadable"


run_comparison(compute_results)
