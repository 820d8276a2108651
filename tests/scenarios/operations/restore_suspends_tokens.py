"""A restore suspends users' tokens unless the old disks show all that followed its backup.

Bob's token is revoked after the backup, and Alice's is not. The argument selects what is left of
the three old disks. --control takes the backup after the revocation, and keeps all disks.
"""

# /// cases
# majority = { duration_s = 12 }
# minority = { duration_s = 12 }
# unstarted = { duration_s = 12 }
# ///

import shutil
import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster

DISKS = "majority" if IS_CONTROL else sys.argv[1]


class CopiedCluster(Cluster):
    """Keeps a copy of each node directory from before its first start."""

    def start_nodes(self, *node_ids):
        shutil.copytree(self.directory, ROOT / "unstarted")
        super().start_nodes(*node_ids)


def compute_results():
    cluster = CopiedCluster(shard_count=2)
    alice, bob = (cluster.create_token(user, "web=read") for user in ("alice", "bob"))
    cluster.write_messages("web/task", ["text"])
    cluster.run_command("backup", ROOT / "backup")
    cluster.run_command("token", "revoke", "--user", "bob")
    if IS_CONTROL:
        cluster.run_command("backup", ROOT / "backup")
    cluster.kill_nodes()
    for node_id in {"majority": [1], "minority": [1, 2], "unstarted": []}[DISKS]:
        (cluster.directory / f"node-{node_id}").rename(ROOT / f"lost-{node_id}")
    if DISKS == "unstarted":
        cluster.directory = ROOT / "unstarted"
    cluster = cluster.restore_backup("restored", ROOT / "backup")

    def can_read(token):
        return cluster.read_messages("web/task", variables=token) == ["text"]

    actual = [can_read(alice), can_read(bob)]
    cluster.run_command("token", "revoke", "--user", "bob", check=False)
    cluster.run_command("token", "enable", "--all")
    actual += [bool(wait_until(lambda: can_read(alice), 10)), can_read(bob)]
    return [DISKS == "majority", False, True, False], actual


run_comparison(compute_results)
