"""Two threads import one file, and a node's viewer has opened the second. A range of the file is
redacted in the first thread. Ten seconds later, with cdg_pending_erasures at 0, the node must
neither store nor serve the text. --control does not open the viewer before the redaction.
"""

# /// cases
# default = { duration_s = 12 }
# ///

import json
import os
import ssl
import time
import urllib.request

from support.case import IS_CONTROL, list_files_containing, run_comparison, wait_until
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout

SECRET = "Qm7xT2pLw9Rk4ZsB"


def send_request(cluster, path, body=None):
    host, port = cluster.addresses[1].split(":")
    headers = {
        "Content-Type": "application/json",
        "Authorization": "Bearer " + cluster.variables["CDG_TOKEN"],
    }
    request = urllib.request.Request(
        f"https://{host}:{int(port) + 2}{path}", body and json.dumps(body).encode(), headers
    )
    return (
        urllib.request.urlopen(
            request,
            timeout=30,
            context=ssl.create_default_context(cafile=cluster.directory / "ca.pem"),
        )
        .read()
        .decode()
    )


def compute_results():
    cluster = Cluster()
    alice = UserCheckout("alice", cluster.variables, {"settings.py": f"KEY={SECRET}\n"})
    bob = UserCheckout("bob", cluster.variables, origin=alice)
    for checkout in (alice, bob):
        checkout.run_cdg("init", "--thread", f"shop/{checkout.root.name}")
        checkout.run_cdg("sync")
    with cluster.open_replica("shop/bob") as replica:
        replica.call_method("sync")
        query = {
            "thread": "shop/bob",
            "method": "read_file",
            "path": "settings.py",
            "version": replica.call_method("get_status")["version"],
        }
    assert IS_CONTROL or SECRET in send_request(cluster, "/api/query", query)
    alice.run_cdg("redact", "--path", "settings.py", "--offset", 4, "--length", len(SECRET))
    time.sleep(10)
    assert wait_until(
        lambda: "\ncdg_pending_erasures 0\n" in send_request(cluster, "/metrics"), 120
    )
    assert SECRET not in str(read_cluster_files(cluster, "shop/bob"))
    paths = [
        os.path.relpath(path, cluster.directory)
        for path in list_files_containing(cluster.directory / "node-1", SECRET)
    ]
    return {"paths": [], "is_served": False}, {
        "paths": paths,
        "is_served": SECRET in send_request(cluster, "/api/query", query),
    }


run_comparison(compute_results)
