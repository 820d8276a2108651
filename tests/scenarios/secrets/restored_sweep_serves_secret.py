"""After a restore, a repeated `cdg redact --text --no-wait` must end the serving of the text.

The first redaction runs during the backup. In the control it runs after the backup.
"""

# /// cases
# default = { duration_s = 45 }
# ///

import time
from concurrent.futures import ThreadPoolExecutor

from support.backups import run_during_backup
from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import list_shard_threads, sum_metric

SECRET = "Qm7xT2pLw9Rk4ZsB"
THREAD_COUNT = 200


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    threads = list_shard_threads(cluster, "web", 0, THREAD_COUNT)
    for thread in threads:
        cluster.write_messages(thread, [f"The key is {SECRET}"])
    cluster.write_messages("web/redactor", ["Erase the key"], "redactor")
    command = ["redact", "--store", ROOT / "redactor", "--text", SECRET]

    def redact_secret():
        cluster.run_command(*command)
        time.sleep(3)
        assert wait_until(lambda: sum_metric(cluster, "cdg_pending_erasures") == 0, 60, 0.5)

    run_during_backup(cluster, ROOT / "backup", (lambda: None) if IS_CONTROL else redact_secret)
    if IS_CONTROL:
        redact_secret()

    cluster = cluster.restore_backup("restored", ROOT / "backup")
    result = cluster.run_command(*command, "--no-wait")  # Step 5 of the guide.
    assert "no longer serves the text" in result.stdout + result.stderr, result
    print("pending_erasures:", sum_metric(cluster, "cdg_pending_erasures"))
    with ThreadPoolExecutor(4) as pool:
        downloads = list(pool.map(cluster.read_messages, threads[:20]))
    leak_count = sum(SECRET in str(texts) for texts in downloads)
    return "0 of 20 clones have the text", f"{leak_count} of 20 clones have the text"


run_comparison(compute_results)
