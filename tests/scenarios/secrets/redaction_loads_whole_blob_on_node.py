"""The memory of a node during a redaction does not follow the size of the project's largest blob.

A thread has a binary file of 600 MiB without the secret. The node's data segment is limited to
1 GiB, as in the test of docs/reference/limits.md. It stores and serves that file within that limit.
Another thread then redacts a text, and the node must keep running, also after a restart. The
control omits the redaction.
"""

# /// cases
# default = { duration_s = 200, large = true }
# ///

import resource
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import SECRET, THREAD, create_repository, start_cluster
from support.operations import read_metrics

FILE_MIB, LIMIT_BYTES, TIMEOUT_S = 600, 1 << 30, 90


def restart_with_limit(cluster):
    cluster.kill_nodes()
    # Without a limit at its start, the allocator reserves an arena that alone exceeds LIMIT_BYTES.
    limits = (LIMIT_BYTES, resource.RLIM_INFINITY)
    cluster.start_nodes(1, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, limits))
    wait_until(lambda: cluster.nodes[1].poll() is not None or cluster.is_healthy(), 60)


def wait_for_sweep(cluster):
    """Return the node's exit status, or None if it is running when its sweep has ended."""

    def has_ended():
        pending_count = read_metrics(cluster, 1).get("cdg_pending_erasures")
        return pending_count == 0 or cluster.nodes[1].poll() is not None

    wait_until(has_ended, TIMEOUT_S, 0.5)
    time.sleep(1)
    return cluster.nodes[1].poll()


def compute_results():
    cluster = start_cluster()
    restart_with_limit(cluster)
    owner, other = create_repository("owner"), create_repository("other")
    owner.run_shell(f"cdg init --thread {THREAD}")
    with (owner.root / "disk.img").open("wb") as file:
        for _ in range(FILE_MIB):
            file.write(bytes(range(256)) * 4096)
    owner.run_shell("cdg sync; rm disk.img; cdg sync")
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
    other.run_shell("cdg init --thread shop/other; cdg sync")
    if not IS_CONTROL:
        other.run_cdg("redact", "--text", SECRET, "--no-wait")
    exit_statuses = [wait_for_sweep(cluster)]
    restart_with_limit(cluster)
    exit_statuses.append(wait_for_sweep(cluster))
    return {"exit_statuses": [None, None]}, {"exit_statuses": exit_statuses}


run_comparison(compute_results)
