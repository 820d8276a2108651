"""Retention must erase the imported and binary files that only the expired thread had.

The control uploads the same text in a message instead.
"""

# /// cases
# default = { duration_s = 15, failure = 'got .in a new backup' }
# ///

import time

from support.backups import read_backup_entries
from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import SECRET, create_repository, start_cluster
from support.operations import sum_metric


def compute_results():
    cluster = start_cluster()
    files = {} if IS_CONTROL else {"customers.bin": f"\0{SECRET}".encode()}
    create_repository("laptop", files).run_shell("cdg init --thread shop/task; cdg sync")
    cluster.write_messages("shop/task", [SECRET])
    cluster.run_command("retention", "set", "shop", "1s", "--allow-short-period", "--yes")
    assert wait_until(lambda: "shop/" not in cluster.run_command("threads").stdout)
    time.sleep(5)
    assert wait_until(lambda: sum_metric(cluster, "cdg_pending_erasures") == 0, 30, 0.5)
    print(cluster.run_command("usage", "--blobs").stdout)
    cluster.run_command("backup", ROOT / "backup")
    is_kept = any(SECRET.encode() in item for item in read_backup_entries(ROOT / "backup").values())
    return "erased", "in a new backup" if is_kept else "erased"


run_comparison(compute_results)
