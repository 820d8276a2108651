"""A replica that returns after a redaction must not bring the text back to the nodes' files.

Its store predates the acknowledgement of a 3 MB message, as after a lost acknowledgement. Its
first sync, over an uplink of 4 Mbit/s, is interrupted; its second completes. --control lets the
first sync complete.
"""

import shutil
import time

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison, wait_until
from support.network_cluster import Host, Replica, RpcError
from support.network_paths import limit_upload
from support.node_faults import generate_incompressible_text, get_metrics, start_cluster

SECRET = "q7Zk2vXw9LmT4pRb"


def check_behavior(directory):
    cluster, laptop = start_cluster(directory), Host(20)
    replica = Replica(directory / "store", "web/task", cluster.variables)
    replica.call_method(
        "append_message",
        role="tool",
        text=generate_incompressible_text(1000) + SECRET + generate_incompressible_text(2_000_000),
    )
    replica.kill_process()
    shutil.copytree(directory / "store", directory / "returning-store")
    cluster.run_command("redact", "--store", directory / "store", "--text", SECRET, check=True)
    assert wait_until(lambda: not list_files_containing(cluster.directory, SECRET), 30, 0.5), (
        "the redaction did not erase the text"
    )
    limit_upload(laptop, "4mbit")
    for timeout_ms in (40000 if IS_CONTROL else 2500, 40000):
        replica = Replica(directory / "returning-store", "web/task", cluster.variables, laptop)
        result = replica.try_method("sync", timeout_ms=timeout_ms)
        replica.kill_process()
        print(result)
    assert not isinstance(result, RpcError)
    time.sleep(15)
    print(
        "cdg_pending_erasures:",
        [get_metrics(node)["cdg_pending_erasures"] for node in cluster.nodes],
    )
    cluster.run_command("backup", directory / "backup", check=True)
    print(
        "files of a new backup with the text:",
        len(list_files_containing(directory / "backup", SECRET)),
    )
    node_count = sum(bool(list_files_containing(node.directory, SECRET)) for node in cluster.nodes)
    return "0 nodes hold the text", f"{node_count} nodes hold the text"


run_comparison(check_behavior, ROOT)
