"""Read errors that end must not make the nodes discard intact files.

strace fails reads of each node's files with EIO, as an outage of a shared storage service does.
No stored byte changes. With `start`, one read of each manifest fails while the nodes start.
Otherwise the reads of segments fail. The nodes then restart without errors. --control omits them.
"""

# /// cases
# default = { duration_s = 15, needs = ["strace"] }
# start = { duration_s = 15, needs = ["strace"] }
# ///

import os
import signal
import subprocess
import sys
import time

from support.case import CDG, IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.replicas import RpcError

THREAD = "project/thread"


def start_with_read_errors(cluster, node_id):
    directory = cluster.directory / f"node-{node_id}"
    pattern, occurrence = ("manifest", "1") if "start" in sys.argv else ("*.segment", "1+")
    paths = list((directory / "data").glob(pattern))
    assert paths, f"node {node_id} has no {pattern}"
    injection = f"inject=read,pread64:error=EIO:when={occurrence}"
    tracing = ["-e", "trace=read,pread64", *([] if IS_CONTROL else ["-e", injection])]
    prefix = ["strace", "-f", "-qq", "-o", "/dev/null", *[f"-P{path}" for path in paths], *tracing]
    log = (cluster.directory / f"{node_id}.log").open("a")
    return subprocess.Popen(
        [*prefix, CDG, "serve", "--config", directory / "cdg.toml"],
        stderr=log,
        start_new_session=True,
    )


def compute_results():
    cluster, texts = Cluster(shard_count=1), [generate_text(100_000)]
    cluster.write_messages(THREAD, texts)
    # An erasure starts a checkpoint, which writes a segment.
    cluster.write_messages("project/deleted", ["text"])
    cluster.run_command("threads", "delete", "project/deleted", "--yes")
    time.sleep(3)
    cluster.kill_nodes()
    tracers = [start_with_read_errors(cluster, node_id) for node_id in cluster.addresses]
    time.sleep(5)
    for tracer in tracers:
        if tracer.poll() is None:
            os.killpg(tracer.pid, signal.SIGKILL)
            tracer.wait()
    time.sleep(1)
    cluster.start_nodes(*cluster.addresses)
    wait_until(cluster.is_healthy, 30, 1)
    result = cluster.read_messages(THREAD)
    if isinstance(result, RpcError):
        segment_count = len(list(cluster.directory.glob("node-*/data/*.segment")))
        return "the thread", f"{segment_count} segments on all nodes, and {result}"
    return True, result == texts


run_comparison(compute_results)
