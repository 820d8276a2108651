"""`cdg sync --timeout` is a deadline.

A repository has six earlier threads with 1 MB of unsynced files each, and a 256 kbit/s uplink.
--control: those files are in the current thread.
"""

# /// cases
# default = { duration_s = 21, needs = ["tc"] }
# ///

import random
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_check
from support.network_cluster import Host, NetworkCluster
from support.network_paths import limit_upload, start_thread

TIMEOUT_S = 3


def check_behavior(directory):
    cluster, laptop = NetworkCluster(directory), Host(10)
    checkout = start_thread(
        directory / "repository", cluster, "shop/task-0", {"a.txt": "text\n"}, laptop
    )
    for index in range(1, 7):
        (checkout.root / "image.bin").write_bytes(random.randbytes(1_000_000))
        checkout.run_command("status")
        (checkout.root / "image.bin").unlink()
        if not IS_CONTROL:
            checkout.run_command("init", "--thread", f"shop/task-{index}")
    limit_upload(laptop, "256kbit")
    start_time = time.monotonic()
    result = checkout.run_command("sync", "--timeout", TIMEOUT_S, check=False)
    elapsed_s = time.monotonic() - start_time
    require_trigger(result.returncode == 1, "the sync has finished")
    return (
        elapsed_s < 2 * TIMEOUT_S,
        f"`cdg sync --timeout {TIMEOUT_S}` to end after about {TIMEOUT_S} s",
        f"{elapsed_s:.1f} s",
    )


run_check(check_behavior, ROOT)
