"""A text of under 8 bytes that is uploaded after `--allow` stays, although an earlier search runs.

A user redacts a short word by mistake, interrupts the command, and allows the word. The scan
workers are paused meanwhile, which stands for a large project. In the control the word has 8 bytes.

repeated: the word was already allowed before the search. A last redaction must still erase it.
"""

# /// cases
# default = { duration_s = 20 }
# repeated = { duration_s = 20 }
# ///

import contextlib
import os
import signal
import sys
import threading
import time
from pathlib import Path

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison
from support.local_cluster import Cluster

TEXT, OLDEST_THREAD = "staging1" if IS_CONTROL else "staging", "shop/oldest"


def signal_scan_workers(signal_number):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if b"serve-scan" in path.read_bytes():
                os.kill(int(path.parent.name), signal_number)


def pause_scan_workers(stop_event):
    while not stop_event.wait(0.001):
        signal_scan_workers(signal.SIGSTOP)
    signal_scan_workers(signal.SIGCONT)


def compute_results():
    cluster, stop_event = Cluster(node_count=1, shard_count=2), threading.Event()
    cluster.write_messages(OLDEST_THREAD, ["hello"], "teammate")
    for index in range(20):
        cluster.write_messages(f"shop/{index}", ["hello"])
    cluster.write_messages("shop/own", [TEXT], "store")
    arguments = ["redact", "--store", ROOT / "store", "--text", TEXT]
    if "repeated" in sys.argv:
        cluster.run_command(*arguments, "--allow")
    threading.Thread(target=pause_scan_workers, args=(stop_event,)).start()
    command = cluster.start_command(*arguments)
    time.sleep(3)
    require_trigger(command.poll() is None, "the command has finished")
    command.terminate()  # A background job inherits an ignored SIGINT.
    command.wait()
    print(cluster.run_command(*arguments, "--allow").stderr)
    cluster.write_messages(OLDEST_THREAD, [f"Use {TEXT}"], "teammate")
    stop_event.set()
    time.sleep(8)
    expected, actual = [f"Use {TEXT}"], cluster.read_messages(OLDEST_THREAD)[-1:]
    if "repeated" in sys.argv:
        cluster.run_command(*arguments, check=False)  # It reports that it sets no fingerprint.
        expected.append(f"Use {'*' * len(TEXT)}")
        actual.append(cluster.read_messages(OLDEST_THREAD)[-1])
    return expected, actual


run_comparison(compute_results)
