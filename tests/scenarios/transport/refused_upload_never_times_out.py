"""Without `timeout_ms`, a sync must fail after 30 s without progress (plus at most 90 s).

The disks of all nodes are nearly full, so they refuse uploads. A client with a 4 Mbit/s uplink
syncs one 300 kB message. --control: the uplink has no rate limit.
"""

import os
import threading
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_check, run_checked, wait_until
from support.network_cluster import Cluster, Host, Replica, RpcError, mount_tmpfs
from support.network_paths import generate_text, get_traffic_mb, limit_upload

TIMEOUT_S = 130


def check_behavior(directory):
    cluster, laptop, results = Cluster(directory, should_start=False), Host(10), []
    for node in cluster.nodes:
        mount_tmpfs(directory / f"disk-{node.node_id}", 8192)
        run_checked("cp", "-a", f"{node.directory}/.", directory / f"disk-{node.node_id}")
        node.directory = directory / f"disk-{node.node_id}"
    cluster.start_nodes()
    for node in cluster.nodes:
        usage = os.statvfs(node.directory)
        run_checked(
            "mount",
            "-o",
            f"remount,size={(usage.f_blocks - usage.f_bfree) * usage.f_frsize + (24 << 20)}",
            node.directory,
        )
    probe = Replica(directory / "probe", "shop/task", cluster.variables)

    def is_upload_refused():
        probe.call_method("append_message", role="user", text="probe")
        return "refuses uploads" in str(probe.try_method("sync", timeout_ms=1000))

    assert wait_until(is_upload_refused, 30, 0.5), "the nodes accept uploads"
    if not IS_CONTROL:
        limit_upload(laptop, "4mbit")
    replica = Replica(directory / "store", "shop/task", cluster.variables, laptop)
    replica.call_method("append_message", role="tool", text=generate_text(300_000))
    sync, start_time = (
        threading.Thread(target=lambda: results.append(replica.try_method("sync")), daemon=True),
        time.monotonic(),
    )
    sync.start()
    sync.join(TIMEOUT_S)
    require_trigger(not results or isinstance(results[0], RpcError), "the upload was accepted")
    return (
        bool(results),
        "`sync` to fail as unavailable after 30 to 120 s",
        f"{results[0] if results else 'no answer'} after {time.monotonic() - start_time:.0f} s "
        f"and {get_traffic_mb(laptop)[0]:.0f} MB sent",
    )


run_check(check_behavior, ROOT)
