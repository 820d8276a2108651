"""Downloads that share the slow link of a site node must not fail for lack of progress while the
link carries them.

30 clients each download their own thread of 400 kB. The link has 1 Mbit/s for 60 s, without loss
or outage, and then no limit. --control: the clients share the same link, but dial the members.
"""

# /// cases
# default = { duration_s = 64, needs = ["tc"] }
# ///

import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import NetworkCluster
from support.network_paths import generate_text, limit_download, start_site_node
from support.replicas import Replica, RpcError

CLIENT_COUNT = 30


def check_behavior(directory):
    cluster = NetworkCluster(directory)
    site = start_site_node(cluster)
    variables, readers = (
        cluster.variables | ({} if IS_CONTROL else {"CDG_SERVER": site.address}),
        [],
    )
    for index in range(CLIENT_COUNT):
        author = Replica(directory / f"author-{index}", f"shop/t{index}", cluster.variables)
        author.call_method("append_message", role="tool", text=generate_text(533_000, index))
        author.call_method("sync")
        author.kill_process()
        readers.append(Replica(directory / f"reader-{index}", f"shop/t{index}", variables, site))
    limit_download(site, "1mbit")
    results = ThreadPoolExecutor(CLIENT_COUNT).map(
        lambda reader: reader.try_method("sync"), readers
    )
    time.sleep(60)
    limit_download(site, "1gbit")
    errors = [result for result in results if isinstance(result, RpcError)]
    return not errors, "no sync to fail", f"{len(errors)} of {CLIENT_COUNT} failed {errors[:1]}"


run_check(check_behavior, ROOT)
