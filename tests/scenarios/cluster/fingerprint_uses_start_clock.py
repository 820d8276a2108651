"""Later uploads of a redacted text must be erased, also on a node whose clock was corrected
after the node started.

The thread's host starts with a clock that is a year behind. Its clock is correct before any
client connects. --control starts it with the correct clock. Requires libfaketime.
"""

# /// cases
# default = { duration_s = 37, needs = ["faketime"] }
# ///

import glob
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.node_faults import download_messages, start_cluster, upload_message
from support.replicas import Replica

SECRET = "made-up-secret-4f9a1c77"


def check_behavior(directory):
    cluster = start_cluster(directory)
    host, clock_file = cluster.find_host("web/later"), directory / "clock"
    clock_file.write_text("+0" if IS_CONTROL else "-365d")
    host.kill_process()
    host.variables = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(clock_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    host.start_process()
    cluster.require_health()
    assert wait_until(lambda: cluster.find_host("web/later") is host)
    clock_file.write_text("+0")
    time.sleep(3)
    replica = Replica(directory / "store", "web/first", cluster.variables)
    replica.call_method("append_message", role="user", text=f"use {SECRET}")
    result = cluster.run_command("redact", "--store", replica.store, "--text", SECRET, check=False)
    assert result.returncode == 0, result.stderr
    print(result.stderr.splitlines()[-1])
    assert not upload_message(directory, cluster.variables, "web/later", f"copy of {SECRET}")
    is_erased = wait_until(
        lambda: SECRET not in "".join(download_messages(directory, cluster.variables, "web/later")),
        30,
        1,
    )
    return (
        "the later copy is erased",
        "the later copy is erased" if is_erased else "the later copy is readable after 30 s",
    )


run_comparison(check_behavior, ROOT)
