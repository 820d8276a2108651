"""Once `cdg redact --text --no-wait` has returned, no thread of the project serves the text.

Each reader asks for a thread of its own, before the sweep has started: a clone of a message, a
clone of an imported file, a viewer that has the thread already, and a search. The nodes report
pending erasures until the sweep has ended.

failover: all nodes restart after the command.
orphan: a deleted thread has left a blob with the text, so the erasure stays pending until the
command is repeated without --no-wait.
near_match: a binary file has zero bytes inside the text. No redaction changes that file, so it
must be served, and must not keep the sweep from ending.
"""

# /// cases
# default = { duration_s = 20 }
# failover = { duration_s = 25 }
# orphan = { duration_s = 30 }
# near_match = { duration_s = 20 }
# ///

import json
import ssl
import sys
import time
import urllib.request

from support.case import ROOT, list_files_containing, run_comparison, wait_until
from support.directories import read_cluster_files
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout

SECRET = "Qm7xT2pLw9Rk4ZsB"
MASKED = "key " + "*" * len(SECRET)


def send_request(cluster, node_id, path, body=None):
    host, port = cluster.addresses[node_id].split(":")
    headers = {
        "Content-Type": "application/json",
        "Authorization": "Bearer " + cluster.variables["CDG_TOKEN"],
    }
    request = urllib.request.Request(
        f"https://{host}:{int(port) + 2}{path}",
        body and json.dumps(body).encode(),
        headers,
    )
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    return urllib.request.urlopen(request, timeout=60, context=context).read().decode()


def is_erased(cluster):
    return all(
        "\ncdg_pending_erasures 0\n" in send_request(cluster, node_id, "/metrics")
        for node_id in cluster.nodes
    )


def import_file(cluster, name):
    checkout = UserCheckout(name, cluster.variables, {"settings.py": f"{name} key {SECRET}\n"})
    checkout.run_cdg("init", "--thread", f"shop/{name}")
    checkout.run_cdg("sync")


def search_prompts(cluster):
    return cluster.run_command("search", "searchable", "--json").stdout


def compute_results():
    cluster = Cluster()
    for name in ("cloned", "viewed", "dormant"):
        cluster.write_messages(f"shop/{name}", [f"key {SECRET}"])
    cluster.write_messages("shop/indexed", [f"searchable key {SECRET}"])
    import_file(cluster, "imported")
    if "near_match" in sys.argv:
        content = b"\xff" + SECRET[:8].encode() + b"\0\0" + SECRET[8:].encode()
        binary = UserCheckout("binary", cluster.variables, {"table.bin": content})
        binary.run_cdg("init", "--thread", "shop/binary")
        binary.run_cdg("sync")
    if "orphan" in sys.argv:
        import_file(cluster, "deleted")
        cluster.run_command("threads", "delete", "shop/deleted", "--yes")
    with cluster.open_replica("shop/viewed") as replica:
        replica.call_method("sync")
        [message] = replica.call_method("list_messages")["messages"]
        query = {
            "thread": "shop/viewed",
            "method": "get_message",
            "version": replica.call_method("get_status")["version"],
            "message": message["message"],
        }
    assert SECRET in send_request(cluster, 1, "/api/query", query)
    assert wait_until(lambda: SECRET in search_prompts(cluster), 60)
    own = UserCheckout("own", cluster.variables, {"a.txt": "a\n"})
    own.run_cdg("init", "--thread", "shop/own")
    own.run_cdg("sync")

    report = json.loads(own.run_cdg("redact", "--text", SECRET, "--no-wait", "--json").stdout)
    if "failover" in sys.argv:
        cluster.kill_nodes()
        cluster.start_nodes(1, 2, 3)
        cluster.require_health()
    results = {
        "is_pending": report["erasure_pending"]
        and ("failover" in sys.argv or not is_erased(cluster)),
        "search_has_secret": SECRET in search_prompts(cluster),
        "cloned": cluster.read_messages("shop/cloned"),
        "clone_has_secret": SECRET in str(read_cluster_files(cluster, "shop/imported")),
        "is_viewer_masked": wait_until(
            lambda: MASKED in send_request(cluster, 1, "/api/query", query), 60
        ),
    }
    if "near_match" in sys.argv:
        cluster.run_command("clone", "shop/binary", ROOT / "clone")
        assert (ROOT / "clone/table.bin").read_bytes() == content
    if "orphan" in sys.argv:
        time.sleep(10)
        assert not is_erased(cluster), "a blob still holds the text"
        own.run_cdg("redact", "--text", SECRET)
    assert wait_until(lambda: is_erased(cluster), 120), "the sweep has not ended"
    assert wait_until(lambda: MASKED in search_prompts(cluster), 60)
    cluster.kill_nodes()
    results["paths"] = list_files_containing(cluster.directory, SECRET)
    return {
        "is_pending": True,
        "search_has_secret": False,
        "cloned": [MASKED],
        "clone_has_secret": False,
        "is_viewer_masked": True,
        "paths": [],
    }, results


run_comparison(compute_results)
