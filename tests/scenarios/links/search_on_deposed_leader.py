"""A node is paused, and loses its peers' packets, while the others acknowledge changes. Searches
reach it just as it resumes.

`omitted`: 12 new prompts are acknowledged and indexed. A search must list them, or report
incomplete coverage. `deleted`: 12 indexed threads are deleted. A search must not list their
prompts. --control does not pause the node.
"""

import json
import signal
import subprocess
import sys
import time

from support.case import IS_CONTROL, run_check, wait_until
from support.local_cluster import Cluster

THREAD_COUNT = 12
ATTEMPT_COUNT = 3 if IS_CONTROL else 10


def drop_peer_packets(cluster, node_id):
    """Drops the replication traffic to one node: to its peer port, and on the connections that
    it has opened.
    """
    peer_ports = {
        other_id: str(int(address.split(":")[1]) + 1)
        for other_id, address in cluster.addresses.items()
    }
    sockets = [
        line.split()
        for line in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
        if f"pid={cluster.nodes[node_id].pid}," in line
    ]
    ports = [peer_ports[node_id]] + [
        fields[3].split(":")[1]
        for fields in sockets
        if fields[4].split(":")[1] in peer_ports.values()
    ]
    rules = (
        "table inet peers {\nchain input {\ntype filter hook input priority 0\n"
        f"tcp dport {{{','.join(ports)}}} drop\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_case():
    is_deletion, cluster = sys.argv[1] == "deleted", Cluster()
    expected = (
        "0 prompts of deleted threads"
        if is_deletion
        else f"{THREAD_COUNT} prompts, or incomplete coverage"
    )
    for attempt in range(ATTEMPT_COUNT):
        node_id, word = attempt % 3 + 1, f"attempt{attempt}"
        threads = [f"shop/{word}-{index}" for index in range(THREAD_COUNT)]
        other_nodes = {
            "CDG_SERVER": ",".join(
                address for other_id, address in cluster.addresses.items() if other_id != node_id
            )
        }

        def start_search(variables, word=word):
            return cluster.start_command("search", word, "--json", variables=variables)

        def read_answer(process):
            return json.loads(process.communicate(timeout=60)[0] or "null")

        def write_prompts(threads=threads, other_nodes=other_nodes, word=word):
            for thread in threads:
                with cluster.open_replica(thread, variables=other_nodes) as replica:
                    replica.call_method("append_message", role="user", text=f"{word} prompt")
                    replica.call_method("sync")
            assert wait_until(
                lambda: len(read_answer(start_search(other_nodes))["prompts"]) == THREAD_COUNT
            ), "the prompts are not indexed"

        cluster.require_health()
        if is_deletion:
            write_prompts()
        time.sleep(3)
        if not IS_CONTROL:
            cluster.nodes[node_id].send_signal(signal.SIGSTOP)
            drop_peer_packets(cluster, node_id)
        if is_deletion:
            for thread in threads:
                cluster.run_command("threads", "delete", thread, "--yes", variables=other_nodes)
        else:
            write_prompts()
        processes = [start_search({"CDG_SERVER": cluster.addresses[node_id]}) for _ in range(4)]
        time.sleep(0.3)
        cluster.nodes[node_id].send_signal(signal.SIGCONT)
        for answer in filter(None, [read_answer(process) for process in processes]):
            prompt_count, is_complete = (
                len(answer["prompts"]),
                answer["coverage"] == {"missing_shards": [], "pending_thread_count": 0},
            )
            if prompt_count > 0 if is_deletion else prompt_count < THREAD_COUNT and is_complete:
                return (
                    False,
                    expected,
                    f"{prompt_count} prompts and coverage {answer['coverage']} in attempt "
                    f"{attempt + 1}",
                )
        if not IS_CONTROL:
            subprocess.run(["nft", "delete table inet peers"], check=True)
    return True, expected, "that in every answer"


run_check(check_case)
