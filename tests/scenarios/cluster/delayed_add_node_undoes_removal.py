"""A delayed copy of a completed `add-node` request must not undo a later `remove-node`.

One connection of each command gains 20 s of latency, so the command repeats its request on
another connection. The proxy changes, reorders and duplicates nothing. The membership leader and
the read with the request are unknown, so one command runs for each candidate. --control adds no
latency.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_comparison
from support.node_faults import start_cluster, start_delay_proxy

DELAY_S = 0 if IS_CONTROL else 20


def create_delay_function(first_read_index):
    """Return a get_delay_s that delays the first connection's reads from first_read_index on.
    Each connection has its own thread.
    """
    connection_indexes, connection = itertools.count(), threading.local()

    def get_delay_s(is_to_node, read_index):
        if is_to_node and read_index == 0:
            connection.index = next(connection_indexes)
        return (
            DELAY_S
            if is_to_node and read_index >= first_read_index and connection.index == 0
            else 0
        )

    return get_delay_s


def check_behavior(directory):
    cluster = start_cluster(directory, node_count=4)

    def run_cluster_command(*arguments, variables=None):
        result = cluster.run_command(
            "cluster", *arguments, "--cluster-dir", cluster.directory, variables=variables
        )
        assert result.returncode == 0, f"cdg cluster {arguments}: {result.stderr}"

    def add_node(candidate):
        server, read_index = candidate
        proxy_address = f"127.0.0.1:{9000 + 10 * server.node_id + read_index}"
        start_delay_proxy(proxy_address, server, create_delay_function(read_index))
        run_cluster_command(
            "add-node",
            cluster.nodes[3].address,
            variables={
                "CDG_SERVER": server.address,
                "CDG_ADDRESS_MAP": f"{server.address}={proxy_address}",
            },
        )

    def list_member_ids():
        return [node["id"] for node in cluster.get_status()["nodes"] if node["state"] == "active"]

    run_cluster_command("remove-node", 4, "--drain")
    start_time = time.monotonic()
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(add_node, itertools.product(cluster.nodes[:3], range(1, 5))))
    run_cluster_command("remove-node", 4)
    cluster.nodes[3].kill_process()
    assert list_member_ids() == [1, 2, 3], "node 4 is active when remove-node returns"
    time.sleep(max(0, start_time + 28 - time.monotonic()))
    return "active members [1, 2, 3]", f"active members {list_member_ids()}"


run_comparison(check_behavior, ROOT)
