"""Replacing the files of certificates and authorities, and restarting the nodes in turn, must
keep the cluster available.

Each node gets a certificate from a new authority, and a ca.pem with both authorities. Clients
trust both. --control replaces only ca.pem before the restarts, and the certificates after them.
"""

# /// cases
# default = { duration_s = 6, needs = ["openssl"] }
# ///

import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.certificates import SuppliedCluster, create_authority, issue_certificate
from support.operations import request_http
from support.releases import stop_nodes
from support.replicas import RpcError


def measure():
    old_authority, new_authority = create_authority("old"), create_authority("new")
    cluster = SuppliedCluster(old_authority)
    directories = [cluster.directory / f"node-{node_id}" for node_id in cluster.nodes]
    for directory in [cluster.directory, *directories]:
        (directory / "ca.pem").write_text(old_authority.read_text() + new_authority.read_text())
    for directory in [] if IS_CONTROL else directories:
        issue_certificate(new_authority, directory)
    problems = []
    for node_id in (1, 2, 3):
        stop_nodes(cluster, node_id)
        cluster.start_nodes(node_id)
        if not wait_until(
            lambda node_id=node_id: request_http(cluster, node_id, "/readyz")[0] == 200, 20
        ):
            problems.append(f"node {node_id} is not ready")
        if isinstance(cluster.read_messages("web/task"), RpcError):
            problems.append(f"a sync fails after restart {node_id}")
    for directory in directories if IS_CONTROL else []:
        issue_certificate(new_authority, directory)
    time.sleep(2)
    cluster.require_health()
    return [], problems


run_comparison(measure)
