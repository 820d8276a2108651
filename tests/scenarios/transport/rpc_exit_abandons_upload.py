"""At the end of input, `cdg rpc` must wait for a live upload that is making progress.

A live client saves a 2 MB message (1.5 MB compressed) and closes its input. It uses a site node
whose uplink has 1 Mbit/s, without loss or outage, so the upload takes 13 s. --control: the
client has the same uplink, but dials the members.
"""

import time

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.network_cluster import Cluster, Replica
from support.network_paths import generate_text, get_traffic_mb, limit_upload, start_site_node


def check_behavior(directory):
    cluster = Cluster(directory)
    site = start_site_node(cluster)
    limit_upload(site, "1mbit")
    writer = Replica(
        directory / "writer",
        "shop/task",
        cluster.variables | ({} if IS_CONTROL else {"CDG_SERVER": site.address}),
        site,
    )
    writer.call_method("connect")
    assert wait_until(lambda: writer.call_method("get_status")["connected"]), (
        "the writer is not connected"
    )
    time.sleep(3)
    writer.call_method("append_message", role="tool", text=generate_text(2_000_000))
    start_time, start_mb = time.monotonic(), get_traffic_mb(site)[0]
    writer.process.stdin.close()
    exit_status = writer.process.wait(60)
    return (
        exit_status == 0,
        "exit status 0 after about 13 s",
        f"exit status {exit_status} after {time.monotonic() - start_time:.1f} s, in which the "
        f"uplink carried {get_traffic_mb(site)[0] - start_mb:.2f} MB",
    )


run_check(check_behavior, ROOT)
