"""Retention must delete every idle thread of a restored cluster.

Sandboxes upload while a backup runs, and their stores are gone at the restore. In the control they
end before the backup begins.
"""

# /// cases
# default = { duration_s = 40 }
# ///

import itertools
import json
import threading
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text


def list_threads(cluster, *arguments):
    output = cluster.run_command(*arguments, "--json").stdout
    return {thread["name"]: thread["byte_count"] for thread in json.loads(output)["threads"]}


def compute_results():
    cluster, stop_event = Cluster(), threading.Event()
    for index in range(20):
        cluster.write_messages(f"web/old-{index}", [generate_hex_text(2 << 20)])

    def run_sandboxes(name):
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), range(1000)):
            cluster.write_messages(f"web/{name}-{index // 4}", [generate_hex_text(1000)])

    writers = [threading.Thread(target=run_sandboxes, args=[name]) for name in "abcd"]
    for writer in writers:
        writer.start()
    time.sleep(0.5)
    if IS_CONTROL:
        stop_event.set()
        time.sleep(2)
    cluster.run_command("backup", ROOT / "backup")
    stop_event.set()
    for writer in writers:
        writer.join()

    cluster = cluster.restore_backup("restored", ROOT / "backup")
    thread_count = len(list_threads(cluster, "threads"))
    cluster.run_command("retention", "set", "web", "2s", "--allow-short-period", "--yes")
    wait_until(lambda: not list_threads(cluster, "threads"), 30, 1)
    due_threads = list_threads(cluster, "retention", "due", "web", "--within", "0s")
    print(f"the backup has {thread_count} threads; due after 15 periods: {due_threads}")
    return [], list(list_threads(cluster, "threads"))


run_comparison(compute_results)
