"""The cache of a site node must survive an outage of up to 20 s.

A live client is connected to the site node while its uplink is down for 18 s. --control: the
outage lasts 5 s.
"""

# /// cases
# default = { duration_s = 23 }
# ///

import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_check
from support.network_cluster import NetworkCluster, cut_links, list_pairs
from support.network_paths import generate_text, get_traffic_mb, start_site_node
from support.replicas import Replica

OUTAGE_S = 5 if IS_CONTROL else 18


def check_behavior(directory):
    cluster = NetworkCluster(directory)
    site = start_site_node(cluster)
    author = Replica(directory / "author", "shop/task", cluster.variables)
    author.call_method("append_message", role="tool", text=generate_text(10_000_000))
    author.call_method("sync")

    def download_thread(name):
        start_mb, replica = (
            get_traffic_mb(site)[1],
            Replica(
                directory / name,
                "shop/task",
                cluster.variables | {"CDG_SERVER": site.address},
                site,
            ),
        )
        replica.call_method("sync")
        return replica, get_traffic_mb(site)[1] - start_mb

    live_replica, copy_mb = download_thread("first")
    live_replica.call_method("connect")
    require_trigger(
        download_thread("second")[1] < copy_mb / 2, "the site node has not cached the thread"
    )
    restore_links = cut_links(list_pairs(site, cluster.nodes))
    live_replica.call_method("append_message", role="user", text="offline")
    time.sleep(OUTAGE_S)
    restore_links()
    repeated_mb = download_thread("third")[1]
    return (
        repeated_mb < copy_mb / 2,
        f"a download from the cache after an outage of {OUTAGE_S} s",
        f"{repeated_mb:.1f} of {copy_mb:.1f} MB fetched again",
    )


run_check(check_behavior, ROOT)
