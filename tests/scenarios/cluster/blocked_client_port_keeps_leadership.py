"""Threads must sync while two of three nodes work, also if the third can be reached only on its
peer port.

A firewall drops packets to the client port of the host of shard 0. --control drops those to its
peer port too. Requires nft.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison
from support.node_faults import start_cluster, upload_message


def check_behavior(directory):
    cluster = start_cluster(directory)
    variables = cluster.variables | {"CDG_TOKEN": cluster.create_token("alice", "web=write")}
    node = next(
        node for node in cluster.nodes if node.address == cluster.get_status()["shards"][0]["host"]
    )
    threads = {
        cluster.find_host(name).node_id: name
        for name in (f"web/thread-{index}" for index in range(40))
    }
    ports = "7400, 7401" if IS_CONTROL else "7400"
    rules = (
        "table inet firewall {\n chain input { type filter hook input priority 0; iifname "
        f'"eth0" tcp dport {{ {ports} }} drop; }}\n}}\n'
    )
    run_checked(*node.prefix, "nft", "-f", "-", input=rules)
    time.sleep(15)
    print(cluster.run_command("cluster", "status").stdout)
    with ThreadPoolExecutor() as pool:
        errors = list(
            pool.map(
                lambda thread: upload_message(
                    directory, variables, thread, "hello", timeout_ms=30000
                ),
                threads.values(),
            )
        )
    print(dict(zip(threads, errors, strict=False)))
    return (
        "hosts whose threads fail: []",
        "hosts whose threads fail: "
        f"{sorted(host for host, error in zip(threads, errors, strict=False) if error)}",
    )


run_comparison(check_behavior, ROOT)
