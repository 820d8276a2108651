"""A node must not load, and report as valid, a certificate that every token refuses.

The operator signs new certificates with the cluster's ca.key, as a new host name or a leaked
node.key requires. node.pem is the usual chain, without the root. --control appends the root.
"""

# /// cases
# default = { duration_s = 5, needs = ["openssl"] }
# ///

import shutil
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.certificates import issue_certificate
from support.local_cluster import Cluster
from support.operations import read_metrics


def measure():
    cluster = Cluster()
    token, authority = cluster.create_token("alice", "web=write"), cluster.directory / "ca.pem"
    cluster.write_messages("web/task", ["hello"])
    for node_id in cluster.nodes:
        issue_certificate(authority, ROOT / "new")
        if IS_CONTROL:
            (ROOT / "new/node.pem").write_text(
                (ROOT / "new/node.pem").read_text() + authority.read_text()
            )
        for name in ("node.key", "node.pem"):
            shutil.move(ROOT / "new" / name, cluster.directory / f"node-{node_id}" / name)
    time.sleep(4)
    print(
        "cdg_cluster_healthy:",
        [read_metrics(cluster, node_id).get("cdg_cluster_healthy") for node_id in cluster.nodes],
    )
    return ["hello"], cluster.read_messages("web/task", variables=token)


run_comparison(measure)
