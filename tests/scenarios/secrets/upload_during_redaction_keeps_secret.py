"""`cdg redact --text` erases copies that are uploaded between its search and its fingerprint."""

# /// cases
# project = { duration_s = 5 }
# thread_only = { duration_s = 5 }
# ///

import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

THREAD, ROUND_COUNT = "project/thread", 4


def count_copies(cluster, secret, options):
    """Return how many copies of `secret` a sync gets directly after the command."""
    cluster.write_messages(THREAD, [secret], "redactor")
    with cluster.open_replica(THREAD) as writer, cluster.open_replica(THREAD) as reader:
        writer.call_method("connect")
        command = cluster.start_command(
            "redact", "--store", ROOT / "redactor", "--text", secret, *options
        )
        while command.poll() is None:
            if not IS_CONTROL:
                writer.call_method("append_message", role="user", text=f"key: {secret}")
            time.sleep(0.001)
        assert command.returncode == 0, command.stderr.read()
        reader.call_method("sync")
        return sum(secret in text for text in reader.list_texts())


def compute_results(scope):
    cluster, options = Cluster(), ["--thread-only"] if scope == "thread_only" else []
    secrets = [f"secret-{index}-0123456789" for index in range(ROUND_COUNT)]
    return [0] * ROUND_COUNT, [count_copies(cluster, secret, options) for secret in secrets]


run_comparison(compute_results, sys.argv[1])
