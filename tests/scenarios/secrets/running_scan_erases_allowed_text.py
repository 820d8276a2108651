"""A text that is uploaded after `cdg redact --allow` stays, although an earlier scan still runs.

The node's scan worker is paused with a task that has the fingerprint. The control omits the pause.
"""

# /// cases
# default = { duration_s = 20 }
# ///

import os
import signal
import time
from pathlib import Path

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison
from support.directories import SECRET, THREAD
from support.local_cluster import Cluster


def list_scan_worker_pids():
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            pids += [int(path.parent.name)] * (b"serve-scan" in path.read_bytes())
        except OSError:
            continue
    return pids


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    arguments = ["redact", "--store", ROOT / "store", "--text", SECRET]
    cluster.write_messages(THREAD, [SECRET], "store")
    cluster.run_command(*arguments)
    time.sleep(3)
    cluster.write_messages(THREAD, ["starts the worker"], "store")
    time.sleep(3)
    pids = [] if IS_CONTROL else list_scan_worker_pids()
    require_trigger(pids or IS_CONTROL, "no scan worker is running")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.write_messages(THREAD, ["starts a scan"], "store")
    time.sleep(3)
    cluster.run_command(*arguments, "--allow")
    cluster.write_messages(THREAD, [f"Use {SECRET}"], "store")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    time.sleep(5)
    return f"Use {SECRET}", cluster.read_messages(THREAD)[-1]


run_comparison(compute_results)
