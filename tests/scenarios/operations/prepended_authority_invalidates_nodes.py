"""Adding a new authority to every ca.pem, as documented, must keep a default cluster ready.

The new authority is added at the start of each file. --control adds it at the end.
"""

# /// cases
# default = { duration_s = 6, needs = ["openssl"] }
# ///

from support.case import IS_CONTROL, run_comparison, wait_until
from support.certificates import create_authority
from support.local_cluster import Cluster
from support.operations import request_http
from support.releases import stop_nodes


def compute_results():
    cluster, authority = Cluster(), create_authority("new").read_text()
    for node_id in (1, 2, 3):
        path = cluster.directory / f"node-{node_id}/ca.pem"
        path.write_text(
            path.read_text() + authority if IS_CONTROL else authority + path.read_text()
        )
        stop_nodes(cluster, node_id)
        cluster.start_nodes(node_id)

    def list_statuses():
        return [request_http(cluster, node_id, "/readyz")[0] for node_id in (1, 2, 3)]

    wait_until(lambda: list_statuses() == [200] * 3, 15)
    print(
        "new token:",
        cluster.read_messages("web/task", None, cluster.create_token("bob", "web=read")),
    )
    return [200] * 3, list_statuses()


run_comparison(compute_results)
