"""A thread can be cloned once the cluster is healthy, although a redaction did not finish.

The thread has imported files with a secret. A user of another thread of the project runs
`cdg redact --text`. The clone may or may not have the secret.

default: five nodes. The command fails, because the thread's shard is unavailable. The control runs
it after the nodes have returned.
interrupt: three nodes. The thread's host hangs, and the user interrupts the command after 1 s. The
control lets it finish.
"""

# /// cases
# default = { duration_s = 90, failure = 'got .*blob \w+ is being searched for a redacted text' }
# interrupt = { duration_s = 70, failure = 'got .*blob \w+ is being searched for a redacted text' }
# ///

import signal
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import SECRET, create_repository
from support.local_cluster import Cluster

FILES = {f"service-{index}.env": f"NAME=service-{index}\nKEY={SECRET}\n" for index in range(12)}
REDACTION_ARGUMENTS = ["redact", "--store", ROOT / "other", "--text", SECRET]


def select_thread(cluster, shard_id):
    names = (f"shop/{index}" for index in range(200))
    return next(name for name in names if cluster.get_status("--thread", name)["shard"] == shard_id)


def list_node_ids(cluster, addresses):
    return [node_id for node_id, address in cluster.addresses.items() if address in addresses]


def create_threads(cluster, shard_id):
    """Import FILES into a thread of `shard_id`, and return it. The other thread is in shard 0."""
    thread = select_thread(cluster, shard_id)
    checkout = create_repository("checkout", FILES)
    checkout.variables = dict(cluster.variables)
    checkout.run_shell(f"cdg init --thread {thread}; cdg sync")
    cluster.write_messages(select_thread(cluster, 0), ["hello"], "other")
    return thread


def redact_during_outage(cluster):
    replicas = [set(shard["replicas"]) for shard in cluster.get_status()["shards"]]
    # Shard 0 stays available, because the command reads the shard count there.
    shard_id = next(index for index, nodes in enumerate(replicas) if len(nodes - replicas[0]) == 2)
    dead_ids = list_node_ids(cluster, replicas[shard_id] - replicas[0])
    thread = create_threads(cluster, shard_id)
    cluster.kill_nodes(*dead_ids)
    time.sleep(5)
    if not IS_CONTROL:
        print(cluster.run_command(*REDACTION_ARGUMENTS, "--timeout-ms=5000", check=False).stderr)
    cluster.start_nodes(*dead_ids)
    cluster.require_health()
    if IS_CONTROL:
        cluster.run_command(*REDACTION_ARGUMENTS)
    return thread


def interrupt_redaction(cluster):
    assert wait_until(lambda: cluster.get_status()["balanced"])
    hosts = [shard["host"] for shard in cluster.get_status()["shards"]]
    shard_id = next(index for index, host in enumerate(hosts) if host != hosts[0])
    [host_id] = list_node_ids(cluster, [hosts[shard_id]])
    thread = create_threads(cluster, shard_id)
    cluster.nodes[host_id].send_signal(signal.SIGSTOP)
    variables = {"CDG_SERVER": hosts[0]}
    command = cluster.start_command(*REDACTION_ARGUMENTS, "--no-wait", variables=variables)
    time.sleep(1)
    if not IS_CONTROL:
        command.terminate()  # A background job inherits an ignored SIGINT.
    command.communicate(timeout=60)
    cluster.kill_nodes(host_id)
    cluster.start_nodes(host_id)
    cluster.require_health()
    return thread


def compute_results():
    is_interrupted = "interrupt" in sys.argv
    cluster = Cluster(node_count=3 if is_interrupted else 5, shard_count=10)
    thread = interrupt_redaction(cluster) if is_interrupted else redact_during_outage(cluster)
    time.sleep(20)
    result = cluster.run_command("clone", thread, ROOT / "clone", "--timeout", 45, check=False)
    actual = result.stderr if result.returncode else len(list((ROOT / "clone").glob("*.env")))
    return len(FILES), actual


run_comparison(compute_results)
