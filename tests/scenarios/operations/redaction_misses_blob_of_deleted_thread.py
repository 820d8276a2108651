"""After `cdg redact --text` exits 0, no node and no new backup holds the text, also if its
thread was deleted first.

--control deletes the thread after the redaction.
"""

import time

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import create_repository, create_user, read_metrics

SECRET = "made-up-secret-4f9a1c77"


def measure():
    cluster = Cluster()
    run_alice, directory = (
        create_user(cluster, "alice"),
        create_repository("alice", {"settings.py": f"KEY='{SECRET}'\n"}),
    )
    run_alice(directory, "init", "--thread", "web/leak")
    run_alice(directory, "sync")
    cluster.write_messages("web/incident", [f"rotate {SECRET}"], "store")

    def delete_thread():
        return cluster.run_command("threads", "delete", "web/leak", "--yes")

    if not IS_CONTROL:
        delete_thread()
    cluster.run_command("redact", "--store", ROOT / "store", "--text", SECRET)
    if IS_CONTROL:
        delete_thread()
    time.sleep(8)  # The text is visible in the files only after a checkpoint.
    wait_until(lambda: not list_files_containing(cluster.directory, SECRET), 20)
    print(
        "cdg_pending_erasures:",
        [read_metrics(cluster, node_id)["cdg_pending_erasures"] for node_id in cluster.nodes],
    )
    cluster.run_command("backup", ROOT / "backup")
    holders = [
        path.name
        for path in [*sorted(cluster.directory.glob("node-*")), ROOT / "backup"]
        if list_files_containing(path, SECRET)
    ]
    return [], holders


run_comparison(measure)
