"""A site node whose certificate has expired must not be ready while status shows no problem.

--control gives it a valid certificate.
"""

# /// cases
# default = { duration_s = 12 }
# ///

import shutil
import ssl
import time
import urllib.error
import urllib.request

from support.case import IS_CONTROL, run_check
from support.certificates import (
    SuppliedCluster,
    create_authority,
    get_http_address,
    issue_certificate,
)
from support.local_cluster import allocate_address


def check_readiness():
    authority = create_authority("authority")
    cluster, address = SuppliedCluster(authority), allocate_address()
    cluster.write_messages("web/task", ["first"])
    cluster.run_command(
        "cluster", "add-node", "--no-replicas", address, "--cluster-dir", cluster.directory
    )
    issue_certificate(authority, cluster.directory / "node-4", None if IS_CONTROL else 5)
    shutil.copy(authority, cluster.directory / "node-4/ca.pem")
    cluster.start_nodes(4)
    time.sleep(9)
    try:
        # Like the health check of a load balancer, this request does not verify the certificate.
        url = f"https://{get_http_address(address)}/readyz"
        code = urllib.request.urlopen(url, context=ssl._create_unverified_context()).status
    except urllib.error.HTTPError as error:
        code = error.code
    texts = cluster.read_messages("web/task", variables={"CDG_SERVER": address})
    conditions = [node["conditions"] for node in cluster.get_status()["nodes"]]
    return (
        (code == 200) == (texts == ["first"]),
        "200 only if a sync works",
        (code, conditions, texts),
    )


run_check(check_readiness)
