"""Behind a load balancer or an ingress, a sync must succeed while one of three nodes has an
expired certificate.

balancer: HAProxy in TCP mode, with /readyz as its health check. ingress: nginx and a pinned
token. --control gives node 1 a certificate that stays valid.
"""

# /// cases
# balancer = { duration_s = 13, needs = ["openssl", "faketime", "haproxy"] }
# ingress = { duration_s = 13, needs = ["openssl", "faketime", "nginx"] }
# ///

import shutil
import sys
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison
from support.certificates import (
    SuppliedCluster,
    create_authority,
    issue_certificate,
    start_ingress,
    start_load_balancer,
)
from support.local_cluster import Cluster
from support.replicas import RpcError

SYNC_COUNT = 12


def measure():
    authority = create_authority("company")
    if sys.argv[1] == "balancer":
        cluster = SuppliedCluster(authority)
        route = {"CDG_SERVER": start_load_balancer(list(cluster.addresses.values()))}
    else:
        cluster = Cluster()
        route = {
            "CDG_SERVER": start_ingress(list(cluster.addresses.values()), authority),
            "CDG_CA_FILE": str(authority),
        }
        authority = cluster.directory / "ca.pem"
    variables = route | cluster.create_token("alice", "web=write")
    issue_certificate(authority, ROOT / "new", None if IS_CONTROL else 6)
    (ROOT / "new/node.pem").write_text((ROOT / "new/node.pem").read_text() + authority.read_text())
    for name in ("node.key", "node.pem"):
        shutil.move(ROOT / "new" / name, cluster.directory / "node-1" / name)
    time.sleep(12)
    require_trigger(
        IS_CONTROL or "invalid certificate" in cluster.run_command("cluster", "status").stdout,
        "the certificate of node 1 has not expired",
    )
    results = [
        cluster.read_messages(f"web/thread-{index}", variables=variables)
        for index in range(SYNC_COUNT)
    ]
    errors = [result for result in results if isinstance(result, RpcError)]
    print(*errors[:1])
    return f"0 of {SYNC_COUNT} syncs fail", f"{len(errors)} of {SYNC_COUNT} syncs fail"


run_comparison(measure)
