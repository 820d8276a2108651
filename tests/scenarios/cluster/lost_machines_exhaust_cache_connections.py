"""A cache releases the connections of replicas whose machines have disappeared.

Each sandbox downloads a thread through the cache, and is destroyed within the 5 s for which its
replicas stay connected. In the control, the replicas end before the sandbox loses its link.
"""

# /// cases
# default = { duration_s = 150, failure = 'got 0 bytes served, with \d+ connections held' }
# ///

import re
import shutil
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from support.case import CDG, IS_CONTROL, ROOT, run_check, run_checked, wait_until
from support.network_cluster import Host, NetworkCluster, mount_tmpfs
from support.node_faults import generate_text
from support.replicas import Replica

THREAD = "project/thread"
SANDBOX_COUNT, REPLICAS_PER_SANDBOX = 35, 32
RECOVERY_TIMEOUT_S = 100


def read_metric(name):
    with urllib.request.urlopen("http://127.0.0.1:7411/metrics") as response:
        return int(re.search(rf"^cdg_cache_{name} (\d+)", response.read().decode(), re.M)[1])


def download_thread(cluster, machine, name):
    variables = cluster.variables | {"CDG_CACHE": f"{machine.ip.removesuffix('.2')}.1:7410"}
    replica = Replica(ROOT / "stores" / name, THREAD, variables, machine)
    replica.call_method("sync")
    return replica


def run_sandbox(cluster, index):
    sandbox = Host(20 + index)
    with ThreadPoolExecutor(REPLICAS_PER_SANDBOX) as pool:
        names = map(str, range(REPLICAS_PER_SANDBOX))
        replicas = list(pool.map(lambda name: download_thread(cluster, sandbox, name), names))
    if not IS_CONTROL:
        run_checked("ip", "link", "delete", sandbox.interface)
    for replica in replicas:
        replica.kill_process()
        shutil.rmtree(replica.store)
    sandbox.holder.kill()


def check_behavior():
    cluster = NetworkCluster(ROOT, shard_count=2, node_count=1)
    mount_tmpfs(ROOT / "stores", 1024)
    subprocess.Popen([CDG, "cache", "--listen", "0.0.0.0:7410", "--metrics", "127.0.0.1:7411"])
    with Replica(ROOT / "author", THREAD, cluster.variables) as replica:
        replica.call_method("append_message", role="tool", text=generate_text(6 << 20))
        replica.call_method("sync")
    for index in range(SANDBOX_COUNT):
        run_sandbox(cluster, index)
    assert read_metric("to_replicas_bytes_total") > 0, "no replica has used the cache"

    wait_until(lambda: read_metric("connections") < 100, RECOVERY_TIMEOUT_S, 1)
    connection_count, sent_bytes = map(read_metric, ("connections", "to_replicas_bytes_total"))
    machine = Host(19)
    for name in ("first", "second"):
        download_thread(cluster, machine, name)
        time.sleep(0.5)
    served_bytes = read_metric("to_replicas_bytes_total") - sent_bytes
    return (
        served_bytes > 0,
        f"that the cache serves new replicas {RECOVERY_TIMEOUT_S} s after the last sandbox ended",
        f"{served_bytes} bytes served, with {connection_count} connections held",
    )


run_check(check_behavior)
