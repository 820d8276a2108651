"""`add-node` must succeed while nodes restart in turn during the rolling upgrade from 0.3.1.

--control uses the current release on all nodes.
"""

# /// cases
# default = { duration_s = 30, needs = ["0.3.1"] }
# ///

import threading
import time

from support.case import IS_CONTROL, run_comparison
from support.certificates import restart_in_turn
from support.local_cluster import Cluster
from support.releases import select_release


def compute_results():
    select_release("current" if IS_CONTROL else "0.3.1")
    cluster, errors, is_finished = Cluster(), set(), threading.Event()
    select_release("current")

    def set_zones():
        while not is_finished.is_set():
            for zone in "ab":
                location = f"{zone}={cluster.addresses[1]}"
                result = cluster.run_command(
                    "cluster", "add-node", location, "--cluster-dir", cluster.directory, check=False
                )
                if result.returncode:
                    errors.add(result.stderr[:80])

    thread = threading.Thread(target=set_zones)
    thread.start()
    for node_id in (3, 2):
        for _ in range(8):
            restart_in_turn(cluster, node_id)
            time.sleep(1.5)
    is_finished.set()
    thread.join()
    return set(), errors


run_comparison(compute_results)
