"""A thread that retention deleted must expire again after a restore, and leave the nodes.

It first expires during the backup. In the control it expires after the backup.
"""

# /// cases
# default = { duration_s = 35 }
# ///

import time

from support.backups import read_backup_entries, run_during_backup
from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import list_shard_threads, sum_metric

PROMPT = "Qm7xT2pLw9Rk4ZsB"


def expire_threads(cluster):
    cluster.run_command("retention", "set", "web", "1s", "--allow-short-period", "--yes")
    assert wait_until(lambda: "web/" not in cluster.run_command("threads").stdout)


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    [thread] = list_shard_threads(cluster, "web", 0, 1)
    cluster.write_messages(thread, [PROMPT])
    run_during_backup(cluster, ROOT / "backup", lambda: IS_CONTROL or expire_threads(cluster))
    expire_threads(cluster)

    cluster = cluster.restore_backup("restored", ROOT / "backup")
    expire_threads(cluster)  # The guide: "set each policy again".
    time.sleep(10)
    assert wait_until(lambda: sum_metric(cluster, "cdg_pending_erasures") == 0, 60, 0.5)
    print("a clone gets:", cluster.read_messages(thread))
    cluster.run_command("backup", ROOT / "later-backup")
    values = read_backup_entries(ROOT / "later-backup").values()
    has_prompt = any(PROMPT.encode() in value for value in values)
    return "erased", "the prompt is in a new backup" if has_prompt else "erased"


run_comparison(compute_results)
