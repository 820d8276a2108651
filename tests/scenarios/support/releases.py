"""Changes between the current binary and those of earlier releases."""

import os

from support.case import BINARIES


def select_release(release):
    """Make all later processes use the binary of `release`."""
    os.environ["PATH"] = os.path.dirname(BINARIES[release]) + os.pathsep + os.environ["PATH"]


def stop_nodes(cluster, *node_ids):
    """Stop the nodes with SIGTERM, and wait for their exit."""
    node_ids = node_ids or list(cluster.nodes)
    for node_id in node_ids:
        cluster.nodes[node_id].terminate()
    for node_id in node_ids:
        cluster.nodes.pop(node_id).wait(40)


def upgrade_cluster(cluster, release="current"):
    node_ids = list(cluster.nodes)
    stop_nodes(cluster)
    select_release(release)
    cluster.start_nodes(*node_ids)
    cluster.require_health()
