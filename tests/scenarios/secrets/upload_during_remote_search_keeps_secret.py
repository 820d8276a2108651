"""`cdg redact --text` erases copies that reach another thread between its scan and the fingerprint.

The command's slow link delays the fingerprint.
"""

# /// cases
# default = { duration_s = 5 }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.slow_proxy import start_proxy

THREAD, ROUND_COUNT = "project/thread", 4


def count_copies(cluster, secret):
    """Return how many copies of `secret` a sync gets directly after the command."""
    cluster.write_messages("project/other", [secret], "redactor")
    variables = {"CDG_SERVER": start_proxy(cluster.addresses[1], 20_000)}
    with cluster.open_replica(THREAD) as writer, cluster.open_replica(THREAD) as reader:
        writer.call_method("connect")
        command = cluster.start_command(
            "redact", "--store", ROOT / "redactor", "--text", secret, variables=variables
        )
        while command.poll() is None:
            if not IS_CONTROL:
                writer.call_method("append_message", role="user", text=f"key: {secret}")
            time.sleep(0.001)
        assert command.returncode == 0, command.stderr.read()
        reader.call_method("sync")
        return sum(secret in text for text in reader.list_texts())


def compute_results():
    cluster = Cluster(node_count=1)
    secrets = [f"secret-{index}-0123456789" for index in range(ROUND_COUNT)]
    return [0] * ROUND_COUNT, [count_copies(cluster, secret) for secret in secrets]


run_comparison(compute_results)
