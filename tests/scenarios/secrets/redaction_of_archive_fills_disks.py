"""A redaction in archived threads must not fill the nodes' disks and stop the cluster.

Each of three nodes has 400 MiB, of which most is free. The bucket has 36 threads of 13 MB, and the
first prompt of each has the secret. In the control only one thread has it.
"""

# /// cases
# default = { duration_s = 250 }
# ///

import shutil
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.network_cluster import mount_tmpfs
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import sum_metric
from support.releases import stop_nodes
from support.replicas import RpcError

SECRET = "Qm7xT2pLw9Rk4ZsB"
THREAD_COUNT = 36
DISK_MIB = 400


def upload_messages(cluster, thread, texts, timeout_ms):
    with cluster.open_replica(thread, "sandbox") as replica:
        for text in texts:
            replica.call_method("append_message", role="assistant", text=text)
        result = replica.try_method("sync", timeout_ms=timeout_ms)
    shutil.rmtree(ROOT / "sandbox")
    return not isinstance(result, RpcError)


def compute_results():
    storage, cluster = ObjectStorage("archive"), Cluster(shard_count=2)
    disks = [cluster.directory / f"node-{node_id}" for node_id in cluster.nodes]
    stop_nodes(cluster)
    for disk in disks:
        files = disk.rename(disk.with_suffix(".old"))
        mount_tmpfs(disk, DISK_MIB)
        shutil.copytree(files, disk, dirs_exist_ok=True)
    cluster.start_nodes(1, 2, 3)
    cluster.require_health()

    def list_free_mib():
        return [shutil.disk_usage(disk).free >> 20 for disk in disks]

    write_archive_settings(cluster, storage.format_settings("archive", idle_seconds=2))
    texts = [generate_hex_text(4 << 20) for _ in range(3)]
    for index in range(THREAD_COUNT):
        prompt = "No key" if IS_CONTROL and index else SECRET
        assert upload_messages(cluster, f"web/{index}", [prompt, *texts], 120_000)
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") >= THREAD_COUNT, 90, 1)
    assert wait_until(lambda: min(list_free_mib()) > DISK_MIB // 2, 90, 1)
    write_archive_settings(cluster, storage.format_settings("archive", idle_seconds=604800))
    cluster.write_messages("web/redactor", ["Erase the key"], "redactor")
    time.sleep(2)
    print("free MiB before:", list_free_mib())

    cluster.run_command("redact", "--store", ROOT / "redactor", "--text", SECRET, "--no-wait")
    time.sleep(3)
    free_mib = []

    def is_erased():
        free_mib.append(min(list_free_mib()))
        return sum_metric(cluster, "cdg_pending_erasures") == 0

    has_finished = wait_until(is_erased, 300, 0.5)
    print("least free MiB:", min(free_mib))
    print("free MiB after:", list_free_mib())
    deletion = cluster.run_command("threads", "delete", "web/0", "--yes", check=False)
    actual = {
        "free space": min(free_mib) > 0,
        "erasure": has_finished,
        "upload in another project": upload_messages(cluster, "shop/task", ["Hello"], 15_000),
        "deletion": deletion.returncode == 0,
    }
    print(cluster.run_command("cluster", "status", check=False).stdout, deletion.stderr)
    return dict.fromkeys(actual, True), actual


run_comparison(compute_results)
