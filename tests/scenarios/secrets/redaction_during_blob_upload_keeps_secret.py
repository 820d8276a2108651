"""A redaction while the watcher uploads that binary file erases the text from the nodes' disks.

With --control, the upload finishes before the redaction. With `persistent`, the case also repeats
the redaction, restarts the nodes and waits for 70 s.
"""

# /// cases
# default = { duration_s = 25, needs = ["tc"] }
# ///

import os
import subprocess
import sys
import time

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison, wait_until
from support.network_cluster import Host, HostCheckout, create_repository
from support.network_paths import limit_upload
from support.node_faults import get_metrics, start_cluster

SECRET = "Zb6584442274ee43cZ"


def list_copies():
    cluster, host = start_cluster(ROOT, shard_count=1), Host(20)
    limit_upload(host, "40mbit")
    directory = create_repository(ROOT / "checkout", {"a.txt": "a\n"})
    checkout = HostCheckout(directory, cluster.variables, host)

    def wait_for_upload():
        assert wait_until(lambda: "all acknowledged" in checkout.run_command("status").stdout), (
            "the upload has not finished after 30 s"
        )

    checkout.run_command("init", "--thread", "web/a")
    checkout.run_command("sync")
    subprocess.Popen(
        [*checkout.prefix, "watch"], cwd=directory, env=os.environ | checkout.variables
    )
    content = b"".join(os.urandom(200_000) + SECRET.encode() for _ in range(60))
    (directory / "data.bin").write_bytes(b"\xff" + content)
    time.sleep(1)
    if IS_CONTROL:
        wait_for_upload()
    checkout.run_command("redact", "--text", SECRET)
    wait_for_upload()
    time.sleep(12)
    if "persistent" in sys.argv:
        print(checkout.run_command("redact", "--text", SECRET, check=False).stderr)
        for node in cluster.nodes:
            node.kill_process()
        cluster.start_nodes()
        time.sleep(70)
    assert wait_until(
        lambda: all(get_metrics(node)["cdg_pending_erasures"] == 0 for node in cluster.nodes), 60
    ), "cdg_pending_erasures is not 0 after 60 s"
    return [], sorted(list_files_containing(cluster.directory, SECRET))


run_comparison(list_copies)
