"""A user must sync through a healthy node while only the link between the thread's host and the
host of shard 0 is cut.

--control cuts the link between the thread's host and the third node instead.
"""

import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.network_cluster import cut_links, list_pairs
from support.node_faults import start_cluster, upload_message


def check_behavior(directory):
    cluster = start_cluster(directory)
    token = cluster.create_token("alice", "web=write")
    token_host = next(
        node for node in cluster.nodes if node.address == cluster.get_status()["shards"][0]["host"]
    )
    thread = next(
        name
        for name in (f"web/thread-{index}" for index in range(100))
        if cluster.find_host(name) is not token_host
    )
    thread_host = cluster.find_host(thread)
    third_node = next(node for node in cluster.nodes if node not in (token_host, thread_host))
    peer, healthy_node = (third_node, token_host) if IS_CONTROL else (token_host, third_node)
    assert not upload_message(
        directory, cluster.variables | {"CDG_TOKEN": token}, thread, "before the cut"
    )
    cut_links(list_pairs(thread_host, [peer]))
    time.sleep(15)
    variables = cluster.variables | {"CDG_SERVER": healthy_node.address}
    print(cluster.run_command("cluster", "status", variables=variables).stdout)
    assert not upload_message(directory, variables, thread, "from the administrator"), (
        "the thread has no quorum"
    )
    error = upload_message(
        directory, variables | {"CDG_TOKEN": token}, thread, "from alice", timeout_ms=30000
    )
    return "alice syncs", str(error or "alice syncs")


run_comparison(check_behavior, ROOT)
