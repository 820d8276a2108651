"""The pieces of a blob with a redacted range do not bring that range back to the nodes.

teammate: Alice redacts her unsynced file. Bob's watcher dies while it uploads the same file.
delayed: Alice interrupts her own sync and redacts, while its pieces are still in a proxy.

With --control, Bob syncs again, or the pieces arrive before the redaction.
"""

# /// cases
# delayed = { duration_s = 21 }
# teammate = { duration_s = 35 }
# ///

import os
import sys
import time

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison, wait_until
from support.engine import create_checkout
from support.local_cluster import Cluster
from support.operations import read_metrics
from support.slow_proxy import start_proxy

SECRET = "Zb6584442274ee43cZ"


def list_copies():
    cluster = Cluster(shard_count=1)
    proxies = {address: start_proxy(address, 50_000) for address in cluster.addresses.values()}
    slow_link = {"CDG_ADDRESS_MAP": ",".join(f"{node}={proxy}" for node, proxy in proxies.items())}
    alice = create_checkout(cluster, {"a.txt": "a\n"}, "web/a", "alice")
    bob = create_checkout(cluster, {"a.txt": "a\n"}, "web/b", "bob")
    content = b"\xff\0" + os.urandom(70_000) + SECRET.encode() + os.urandom(5_000_000)
    for checkout in (alice, bob):
        cluster.run_command("sync", cwd=checkout)
    (alice / "data.bin").write_bytes(content)
    watcher = cluster.start_command("watch", cwd=bob, variables=slow_link)
    time.sleep(2)

    def interrupt_sync(checkout):
        result = cluster.run_command(
            "sync", "--timeout", 1, cwd=checkout, variables=slow_link, check=False
        )
        assert result.returncode == 1, "the slow sync has finished"

    if sys.argv[1] == "delayed":
        interrupt_sync(alice)
        time.sleep(15 * IS_CONTROL)
    cluster.run_command("redact", "--text", SECRET, cwd=alice)
    if sys.argv[1] == "teammate":
        (bob / "data.bin").write_bytes(content)
        time.sleep(8)
        watcher.terminate()
        time.sleep(10)
        if IS_CONTROL:
            cluster.run_command("sync", cwd=bob)
    time.sleep(10)
    assert wait_until(
        lambda: all(
            read_metrics(cluster, node_id)["cdg_pending_erasures"] == 0 for node_id in cluster.nodes
        ),
        60,
    ), "cdg_pending_erasures is not 0 after 60 s"
    cluster.run_command("backup", ROOT / "backup")
    return [], [
        path
        for directory in (cluster.directory, ROOT / "backup")
        for path in list_files_containing(directory, SECRET)
    ]


run_comparison(list_copies)
