"""After `cdg redact` has returned, `cdg search` must not show the text, also on a former host
that was paused.

The host is stopped and its packets are dropped, as for a paused virtual machine. --together
restores its links when it resumes; by default they stay cut. --control pauses a follower
instead.
"""

import signal
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.network_cluster import Replica, cut_links, list_pairs
from support.node_faults import start_cluster

SECRET = "madeupsecret4f9a1c77"


def check_behavior(directory):
    cluster = start_cluster(directory)
    replica = Replica(directory / "store", "web/task", cluster.variables)
    replica.call_method("append_message", role="user", text=f"deploy with {SECRET}")
    replica.call_method("sync")
    host = cluster.find_host("web/task")
    node = next(other for other in cluster.nodes if other is not host) if IS_CONTROL else host

    def search_prompts():
        return cluster.run_command(
            "search", "deploy", variables={"CDG_SERVER": node.address}, cwd=directory
        ).stdout

    assert wait_until(lambda: SECRET in search_prompts(), 30, 0.5), "the prompt is not indexed"
    restore_links = cut_links(list_pairs(node, cluster.nodes))
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    result = cluster.run_command("redact", "--store", replica.store, "--text", SECRET)
    assert result.returncode == 0, result.stderr
    time.sleep(2)
    if "--together" in sys.argv:
        restore_links()
    node.process.send_signal(signal.SIGCONT)
    deadline, outputs = time.monotonic() + 3, []
    while time.monotonic() < deadline:
        outputs.append(search_prompts())
    leaks = [output for output in outputs if SECRET in output]
    print(*leaks[:1])
    return "0 searches show the secret", f"{len(leaks)} searches show the secret"


run_comparison(check_behavior, ROOT)
