"""The upload of a large delta must resume after a cut, also if the client keeps saving.

A live client saves one 2 MB message (1.5 MB compressed), and then one short message every
second. Its link carries 200 kB/s, and its connections are cut every 4 s. --control: the client
saves nothing after the large message.
"""

import time

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Cluster, Replica
from support.network_paths import TcpProxy, generate_text

THREAD, TIMEOUT_S, CUT_INTERVAL_S = "shop/task", 40, 4


def check_behavior(directory):
    cluster = Cluster(directory)
    proxies = {node.address: TcpProxy(node.address, 200_000) for node in cluster.nodes}
    variables = cluster.variables | {
        "CDG_ADDRESS_MAP": ",".join(
            f"{address}={proxy.address}" for address, proxy in proxies.items()
        )
    }
    writer, reader = (
        Replica(directory / "writer", THREAD, variables),
        Replica(directory / "reader", THREAD, cluster.variables),
    )
    writer.call_method("append_message", role="tool", text=generate_text(2_000_000))
    writer.call_method("connect")
    for elapsed_s in range(1, TIMEOUT_S + 1):
        time.sleep(1)
        if not IS_CONTROL:
            writer.call_method("append_message", role="assistant", text=f"step {elapsed_s}")
        if elapsed_s % CUT_INTERVAL_S == 0:
            for proxy in proxies.values():
                proxy.cut_connections()
        reader.call_method("sync")
        if delta_count := reader.call_method("get_status")["delta_count"]:
            break
    sent_mb = sum(proxy.byte_counts["up"] for proxy in proxies.values()) / 1e6
    return (
        delta_count > 0,
        "the 1.5 MB upload to reach the cluster in about 10 s",
        f"{delta_count} deltas on the cluster after {elapsed_s} s and {sent_mb:.1f} MB sent",
    )


run_check(check_behavior, ROOT)
