"""A sync must not fail for lack of progress while another process on its store is downloading
for it.

Two processes share a store behind a 1 Mbit/s link. One is live, and the other calls `sync`. The
thread has one 14 MB message, which takes about 90 s. --control: there is no live process.
"""

import time

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Cluster, Host, Replica, RpcError
from support.network_paths import generate_text, get_traffic_mb, limit_download


def check_behavior(directory):
    cluster, laptop = Cluster(directory), Host(10)
    author = Replica(directory / "author", "shop/task", cluster.variables)
    author.call_method("append_message", role="tool", text=generate_text(14_000_000))
    author.call_method("sync")
    author.kill_process()
    limit_download(laptop, "1mbit")
    if not IS_CONTROL:
        live_replica = Replica(directory / "store", "shop/task", cluster.variables, laptop)
        live_replica.call_method("connect")
        time.sleep(1)
    start_time = time.monotonic()
    result = Replica(directory / "store", "shop/task", cluster.variables, laptop).try_method("sync")
    return (
        not isinstance(result, RpcError),
        "`sync` to succeed after about 90 s",
        f"{result} after {time.monotonic() - start_time:.0f} s, with "
        f"{get_traffic_mb(laptop)[1]:.1f} MB received",
    )


run_check(check_behavior, ROOT)
