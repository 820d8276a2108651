"""The upgrade of a 0.1 cluster whose disks are 60% full must not stop it.

text: threads of messages. A deletion must still work, as the disk reserve promises. blob:
threads of binary files. Every thread must become readable without an operator. --control gives
each node three times the disk.
"""

# /// cases
# blob = { duration_s = 58, needs = ["0.1"] }
# text = { duration_s = 72, needs = ["0.1"] }
# ///

import base64
import os
import shutil
import subprocess
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.operations import create_repository
from support.releases import select_release, stop_nodes
from support.replicas import RpcError

NODE_COUNT, DISK_MIB, THREAD_MIB = 3, 300, 10


def write_thread(cluster, thread):
    if sys.argv[1] == "text":
        with cluster.open_replica(thread, "client") as replica:
            for _ in range(THREAD_MIB * 4):
                replica.call_method(
                    "append_message",
                    role="tool",
                    text=base64.b64encode(os.urandom(1 << 18)).decode(),
                )
            replica.call_method("sync")
    else:
        checkout = create_repository("client", {"a.txt": "one\n"})
        cluster.run_command("init", "--thread", thread, cwd=checkout)
        for index in range(THREAD_MIB * 4):
            (checkout / f"{index}.bin").write_bytes(os.urandom(1 << 18))
        cluster.run_command("sync", cwd=checkout)
    shutil.rmtree(ROOT / "client")


def is_readable(cluster, thread):
    result = cluster.read_messages(thread, "client")
    shutil.rmtree(ROOT / "client")
    return not isinstance(result, RpcError)


def measure():
    select_release("0.1")
    cluster = Cluster(node_count=NODE_COUNT, shard_count=12)
    stop_nodes(cluster)
    disks = [cluster.directory / f"node-{node_id}/data" for node_id in cluster.addresses]
    for disk in disks:
        initial_data = disk.rename(f"{disk}.initial")
        disk.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={3 * DISK_MIB}m", "tmpfs", disk], check=True
        )
        shutil.copytree(initial_data, disk, dirs_exist_ok=True)
    cluster.start_nodes(*cluster.addresses)
    threads = [f"web/task-{index}" for index in range(DISK_MIB * 60 // 100 // THREAD_MIB)]
    for thread in threads:
        write_thread(cluster, thread)
    # A deletion starts a checkpoint, which empties the log.
    cluster.write_messages("web/temporary", ["text"])
    cluster.run_command("threads", "delete", "web/temporary", "--yes")
    time.sleep(4)
    stop_nodes(cluster)
    for disk in [] if IS_CONTROL else disks:
        subprocess.run(["mount", "-o", f"remount,size={DISK_MIB}m", disk], check=True)
    print("free MiB before the upgrade:", [shutil.disk_usage(disk).free >> 20 for disk in disks])
    select_release("current")
    cluster.start_nodes(*cluster.addresses)
    time.sleep(DISK_MIB / 30)
    are_readable = wait_until(lambda: all(is_readable(cluster, thread) for thread in threads), 30)
    print(
        "free MiB after it:",
        [shutil.disk_usage(disk).free >> 20 for disk in disks],
        [node["conditions"] for node in cluster.get_status().get("nodes", [])],
    )
    if sys.argv[1] == "blob":
        return {"are_threads_readable": True}, {"are_threads_readable": are_readable}
    result = cluster.run_command("threads", "delete", threads[0], "--yes", check=False)
    print(
        f"are_threads_readable: {are_readable}; cdg threads delete: {result.stdout}{result.stderr}"
    )
    return {"deletion_exit_status": 0}, {"deletion_exit_status": result.returncode}


run_comparison(measure)
