"""`cdg redact --text` reports every thread that it has redacted, also across a failover.

The host's clock is one hour behind. The command is paused while the host redacts, and resumes after
the host is killed. --control leaves the host's clock correct. Requires libfaketime.
"""

# /// cases
# default = { duration_s = 30, needs = ["faketime"] }
# ///

import glob
import os
import signal
import subprocess

from support.case import CDG, IS_CONTROL, ROOT, require_trigger, run_comparison, wait_until
from support.node_faults import start_cluster, upload_message
from support.replicas import Replica

SECRET = "made-up-secret-4f9a1c77"
THREADS = [f"web/thread-{index:02}" for index in range(60)]


def has_secret(replica):
    return SECRET in str(replica.call_method("list_messages"))


def compute_results():
    cluster = start_cluster(ROOT, shard_count=1)
    host = cluster.find_host(THREADS[0])
    host.kill_process()
    host.variables = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": "+0" if IS_CONTROL else "-1h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    host.start_process()
    cluster.require_health()
    require_trigger(wait_until(lambda: cluster.find_host(THREADS[0]) is host), "another host")
    for thread in THREADS:
        assert not upload_message(ROOT, cluster.variables, thread, f"copy of {SECRET}")
    # A download would make the host scan its thread at once, which a live replica does not.
    observers = [
        Replica(ROOT / name.replace("/", "-"), name, cluster.variables)
        for name in (THREADS[0], THREADS[-1])
    ]
    for observer in observers:
        observer.call_method("sync")
        observer.call_method("connect")
    replica = Replica(ROOT / "store", "web/current", cluster.variables)
    replica.call_method("append_message", role="user", text=f"use {SECRET}")
    replica.kill_process()
    command = subprocess.Popen(
        [CDG, "redact", "--store", replica.store, "--text", SECRET],
        env=os.environ | cluster.variables,
        stdout=subprocess.PIPE,
        text=True,
    )
    # The search starts with the newest thread.
    assert wait_until(lambda: not has_secret(observers[-1]), 60, 0.001)
    command.send_signal(signal.SIGSTOP)
    require_trigger(has_secret(observers[0]), "the search ended before the command was paused")
    assert wait_until(lambda: not has_secret(observers[0]), 60)
    host.kill_process()
    command.send_signal(signal.SIGCONT)
    report = command.communicate(timeout=300)[0]
    assert command.returncode == 0, report
    omitted_count = sum(thread not in report for thread in THREADS)
    return {"omitted_count": 0}, {"omitted_count": omitted_count}


run_comparison(compute_results)
