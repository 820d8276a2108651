"""A storm through caches and head views loses nothing and reads no wrong text.

Each inserted character is unique, so each replica's own text gives the order of its characters.
"""

# /// cases
# kill_host = { duration_s = 15, needs = ["tc"] }
# cut_followers = { duration_s = 15, needs = ["tc"] }
# ///

import base64
import json
import random
import re
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from support.case import CDG, IS_CONTROL, ROOT, require_trigger, run_comparison, wait_until
from support.network_cluster import Host, NetworkCluster, cut_links, list_pairs
from support.replicas import Replica

THREAD = "project/storm"
REPLICA_COUNT = 18
PATHS = [f"{index}.txt" for index in range(18)]
BASE_TEXT = "." * 2000
FIRST_SCALAR, SCALARS_PER_REPLICA = 0x10000, 20_000
TIMEOUT_MS = 120_000
# The nodes' certificates have the cluster's own authority.
TLS_CONTEXT = ssl.create_default_context()
TLS_CONTEXT.check_hostname, TLS_CONTEXT.verify_mode = False, ssl.CERT_NONE


def read_metric(node, name):
    with urllib.request.urlopen(f"https://{node.ip}:7402/metrics", context=TLS_CONTEXT) as response:
        return float(re.search(rf"^cdg_{name} (\S+)", response.read().decode(), re.MULTILINE)[1])


def start_cluster():
    """Return a cluster whose links are slow enough for a backlog of uploads."""
    cluster = NetworkCluster(ROOT, shard_count=4, should_start=False)
    for node in cluster.nodes:
        with (node.directory / "cdg.toml").open("a") as config:
            config.write("\n[limits]\nhead_view_min_deltas = 1000\n")
        limit = "tc qdisc add dev eth0 root tbf rate 300mbit burst 256k latency 50ms"
        subprocess.run([*node.prefix, *limit.split()], check=True)
    cluster.start_nodes()
    return cluster


def start_cache(machine):
    options = f"--listen 0.0.0.0:7410 --advertise {machine.ip}:7410 --peers 10.9.0.0/16"
    return subprocess.Popen([*machine.prefix, CDG, "cache", *options.split()])


def write_backlog(replica, index):
    """Return the replica's texts by path, and its messages by ID."""
    generator, scalar = random.Random(index), FIRST_SCALAR + index * SCALARS_PER_REPLICA
    replica.call_method("sync", timeout_ms=TIMEOUT_MS)
    texts, messages = {}, {}
    for path in PATHS:
        text = base64.b64encode(generator.randbytes(30_000)).decode()
        message = replica.call_method("append_message", role="assistant", text=text)["message"]
        characters, splices = list(BASE_TEXT), []
        for _ in range(600):
            offset, scalar = generator.randrange(len(characters)), scalar + 1
            characters.insert(offset, chr(scalar))
            splices.append([offset, 0, chr(scalar)])
        replica.call_method("edit_file", path=path, splices=splices, cause=message)
        texts[path], messages[message] = "".join(characters), text
    return texts, messages


def split_by_replica(text):
    """Return for each replica `text` without the characters of the others."""
    texts = [[] for _ in range(REPLICA_COUNT)]
    for character in text:
        index = (ord(character) - FIRST_SCALAR) // SCALARS_PER_REPLICA
        for characters in texts if index < 0 else [texts[index]]:
            characters.append(character)
    return ["".join(characters) for characters in texts]


def rejoin_thread(replica, barrier):
    """Return the results of `read_files` after each sync."""
    barrier.wait()
    reads = []
    for until in ("files", "files", "complete"):
        replica.call_method("sync", until=until, timeout_ms=TIMEOUT_MS)
        reads.append(replica.call_method("read_files"))
    return reads


def inject_faults(cluster, host, cache, fault):
    """Apply `fault` once the host has a backlog of uploads, and then kill `cache`."""
    has_backlog = wait_until(lambda: read_metric(host, "backlog_bytes") > 1 << 20, 10, 0.005)
    require_trigger(has_backlog, "the host has had no backlog of uploads")
    if fault == "kill_host":
        host.kill_process()
        restore = host.start_process
    else:
        followers = [node for node in cluster.nodes if node is not host]
        restore = cut_links(list_pairs(followers[0], followers))
    time.sleep(1)
    cache.kill()
    time.sleep(1)
    restore()


def compute_results(fault):
    cluster, machines = start_cluster(), [Host(20 + index) for index in range(3)]
    caches = [start_cache(machine) for machine in machines]

    def open_replica(name, index=0):
        variables = cluster.variables | {"CDG_CACHE": "127.0.0.1:7410"}
        return Replica(ROOT / name, THREAD, variables, machines[index % len(machines)])

    with open_replica("base") as replica:
        for path in PATHS:
            replica.call_method("create_file", path=path, text=BASE_TEXT)
        replica.call_method("sync", timeout_ms=TIMEOUT_MS)
    replicas = [open_replica(f"replica-{index}", index) for index in range(REPLICA_COUNT)]
    with ThreadPoolExecutor(3) as pool:
        backlogs = list(pool.map(write_backlog, replicas, range(REPLICA_COUNT)))
    host, barrier = cluster.find_host(THREAD), threading.Barrier(REPLICA_COUNT)
    with ThreadPoolExecutor(REPLICA_COUNT) as pool:
        futures = [pool.submit(rejoin_thread, replica, barrier) for replica in replicas]
        if not IS_CONTROL:
            inject_faults(cluster, host, caches[1], fault)
        reads = [read for future in futures for read in future.result()]
    cluster.require_health(120)

    # The second process has no head view, so its reads use its own merge.
    with open_replica("verifier") as replica:
        replica.call_method("sync", timeout_ms=TIMEOUT_MS)
    verifier = open_replica("verifier")
    files = verifier.call_method("read_files")["files"]
    messages = {m["message"]: m["text"] for m in verifier.call_method("list_messages")["messages"]}
    versions = {json.dumps(read["version"]) for read in reads}
    expected_reads = [verifier.call_method("read_files", version=json.loads(v)) for v in versions]
    for replica in replicas:
        replica.call_method("sync", timeout_ms=TIMEOUT_MS)
    expected_hash = verifier.call_method("get_state_hash")

    def sum_metric(name):
        return sum(read_metric(node, name) for node in cluster.nodes)

    counts = {
        "wrong_files": sum(
            split_by_replica(files[path]) != [texts[path] for texts, _ in backlogs]
            for path in PATHS
        ),
        "lost_transcripts": sum(not saved.items() <= messages.items() for _, saved in backlogs),
        "wrong_reads": sum(read not in expected_reads for read in reads),
        "wrong_hashes": sum(r.call_method("get_state_hash") != expected_hash for r in replicas),
        "view_mismatches": sum_metric("head_view_mismatches_total"),
        "cursor_mismatches": sum_metric("cursor_mismatches_total"),
    }
    if not any(counts.values()):
        require_trigger(sum_metric("referenced_bytes_total"), "no download has used a cache")
        require_trigger(sum_metric("head_views_total"), "no node has computed a head view")
    return dict.fromkeys(counts, 0), counts


run_comparison(compute_results, sys.argv[1])
