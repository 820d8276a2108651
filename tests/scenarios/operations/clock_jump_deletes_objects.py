"""An unused object must stay for `deletion_delay_seconds` of elapsed time, by default 30 days.

After the deletion of an archived thread, the node runs for a few seconds with a clock that is 31
days ahead. In the control its clock is right.
"""

# /// cases
# default = { duration_s = 20, needs = ["faketime"] }
# ///

import os
import time

from support.case import IS_CONTROL, run_checked, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import restart_cluster, sum_metric


def compute_results():
    storage, cluster = ObjectStorage("archive"), Cluster(node_count=1, shard_count=2)
    cluster.write_messages("web/task", [generate_hex_text(30_000)])
    write_archive_settings(cluster, storage.format_settings("archive"))
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == 1)
    cluster.run_command("threads", "delete", "web/task", "--yes")
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == 0)

    os.environ.update(
        LD_PRELOAD=run_checked("faketime", "now", "printenv", "LD_PRELOAD").strip(),
        FAKETIME="+0d" if IS_CONTROL else "+31d",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )
    restart_cluster(cluster)
    time.sleep(10)
    return "1 object", f"{len(storage.buckets['archive'])} object"


run_comparison(compute_results)
