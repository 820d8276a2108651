"""`cdg search` works while two of three listed nodes are healthy.

The first node in `CDG_SERVER` is cut off from its peers. 20 s later, a search with the
administrator token must find an indexed prompt, as it does through the second node alone. --control
cuts off the third node.
"""

# /// cases
# default = { duration_s = 28 }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_check, wait_until
from support.network_cluster import NetworkCluster, cut_links, list_pairs
from support.node_faults import upload_message


def check_promise():
    cluster = NetworkCluster(ROOT, shard_count=6)
    direct = {"CDG_SERVER": cluster.nodes[1].address}
    assert not upload_message(ROOT, cluster.variables, "project/thread", "Raise the rate")
    node = cluster.nodes[2 if IS_CONTROL else 0]
    cut_links(list_pairs(node, cluster.nodes))
    time.sleep(20)
    assert wait_until(
        lambda: (
            "Raise" in cluster.run_command("search", "rate", variables=direct, check=False).stdout
        )
    )
    results = [cluster.run_command("search", "rate", check=False) for _ in range(10)]
    misses = [(r.returncode, r.stdout, r.stderr) for r in results if "Raise" not in r.stdout]
    return not misses, "the prompt in 10 searches", f"{len(misses)} misses {misses[:1]}"


run_check(check_promise)
