"""A cluster that loses one machine while another one reboots."""

import shutil
import time

from support.case import IS_CONTROL
from support.local_cluster import Cluster
from support.releases import stop_nodes

THREAD = "web/thread"


def lose_machine_during_reboot():
    """Return a cluster with one message, in which nodes 1 and 3 run and node 2 has no directory."""
    cluster = Cluster()
    cluster.write_messages(THREAD, ["acknowledged"])
    stop_nodes(cluster, 3)
    time.sleep(13)
    if IS_CONTROL:
        cluster.start_nodes(3)
        cluster.require_health()
    cluster.kill_nodes(2)
    time.sleep(0.5)
    shutil.rmtree(cluster.directory / "node-2")
    if not IS_CONTROL:
        cluster.start_nodes(3)
    time.sleep(5)
    return cluster
