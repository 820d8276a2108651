"""An unrelated cluster gets no delta or blob, also of a new thread, until `cdg sync
--adopt-cluster`.

0.2: the repository follows all upgrade steps, including `cdg sync`, and then starts a thread.
--control makes an edit before that sync. 0.1: the repository's first sync after the upgrade
reaches an unrelated cluster that was once restored. --control does not restore that cluster.
"""

# /// cases
# "0.1" = { duration_s = 1, needs = ["0.1", "0.2"] }
# "0.2" = { duration_s = 1, needs = ["0.1", "0.2"] }
# ///

import json
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository
from support.releases import select_release, upgrade_cluster

RELEASE = sys.argv[1]


def measure():
    unrelated = Cluster("unrelated", node_count=1)
    if RELEASE == "0.1" and not IS_CONTROL:
        unrelated.run_command("backup", ROOT / "backup")
        unrelated = unrelated.restore_backup("unrelated-restored", ROOT / "backup")
    select_release(RELEASE)
    cluster = Cluster(node_count=1)
    checkout = create_repository("checkout", {"a.txt": "private source code\n"})
    cluster.run_command("init", "--thread", "web/first", cwd=checkout)
    cluster.run_command("sync", cwd=checkout)
    upgrade_cluster(cluster)
    if RELEASE == "0.2":
        if IS_CONTROL:
            (checkout / "b.txt").write_text("new\n")
        cluster.run_command("sync", cwd=checkout)
        cluster.run_command("init", "--thread", "web/second", cwd=checkout)
    result = unrelated.run_command("sync", cwd=checkout, check=False)
    print(
        f"cdg sync with the unrelated cluster: exit {result.returncode}: "
        f"{result.stdout}{result.stderr}"
    )
    threads = json.loads(unrelated.run_command("threads", "--json").stdout)["threads"]
    return {"threads_on_unrelated_cluster": []}, {
        "threads_on_unrelated_cluster": [thread["name"] for thread in threads]
    }


run_comparison(measure)
