"""Clients that reach all three nodes must clone a thread with blobs while the link between nodes
2 and 3 is cut.

A client chooses its first node at random, so 12 clients clone. --control cuts no link.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_comparison
from support.network_cluster import Checkout, create_repository, cut_links, list_pairs
from support.node_faults import start_cluster

CLONE_COUNT = 12


def check_behavior(directory):
    cluster = start_cluster(directory)
    files = {f"file-{index}.txt": f"content {index}\n" for index in range(40)}
    checkout = Checkout(create_repository(directory / "origin", files), cluster.variables)
    checkout.run_command("init", "--thread", "web/task")
    checkout.run_command("sync")
    if not IS_CONTROL:
        cut_links(list_pairs(cluster.nodes[1], [cluster.nodes[2]]))
    time.sleep(15)
    status = cluster.run_command(
        "cluster", "status", variables={"CDG_SERVER": cluster.nodes[0].address}
    ).stdout
    print(status)
    with ThreadPoolExecutor(CLONE_COUNT) as pool:
        results = list(
            pool.map(
                lambda index: cluster.run_command(
                    "clone", "web/task", directory / f"clone-{index}", "--timeout", 30
                ),
                range(CLONE_COUNT),
            )
        )
    errors = [result.stderr.strip() for result in results if result.returncode]
    print(*errors[:1])
    return "0 clones fail", f"{len(errors)} clones fail"


run_comparison(check_behavior, ROOT)
