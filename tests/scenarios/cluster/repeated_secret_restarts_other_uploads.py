"""An upload on a slow link finishes while another replica keeps uploading a redacted text.

The host redacts each such upload of the agent. The laptop's backlog does not contain the text,
and takes about 7 s on its link. In the control, the agent's messages do not contain it either.
"""

# /// cases
# default.duration_s = 65
# default.needs = ["tc"]
# default.failure = 'got .*MB sent: unavailable: sync did not finish'
# default.intermittent = true
# ///

import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_check, run_checked
from support.network_cluster import Host, NetworkCluster
from support.node_faults import generate_text
from support.replicas import Replica

THREAD = "project/thread"
SECRET = "sk_example_0123456789"
MESSAGE_COUNT, MESSAGE_BYTES = 4096, 2048
LINK_LIMIT = "tc qdisc add dev eth0 root tbf rate 8mbit burst 32k latency 50ms"
AGENT_INTERVAL_S = 2
TIMEOUT_MS = 60_000


def count_sent_bytes(host):
    lines = run_checked(*host.prefix, "cat", "/proc/net/dev")
    return int(lines.partition("eth0:")[2].split()[8])


def check_behavior():
    cluster, laptop_host = NetworkCluster(ROOT, shard_count=2, node_count=1), Host(20)
    run_checked(*laptop_host.prefix, *LINK_LIMIT.split())
    agent = Replica(ROOT / "agent", THREAD, cluster.variables)
    agent.call_method("append_message", role="user", text=f"The key is {SECRET}")
    agent.call_method("sync")
    cluster.run_command("redact", "--store", agent.store, "--text", SECRET)
    agent.call_method("connect")

    laptop = Replica(ROOT / "laptop", THREAD, cluster.variables, laptop_host)
    laptop.call_method("sync")
    texts = [generate_text(MESSAGE_BYTES) for _ in range(MESSAGE_COUNT)]
    laptop.call_batch([("append_message", {"role": "tool", "text": text}) for text in texts])
    start_time = time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        sync = pool.submit(laptop.try_method, "sync", timeout_ms=TIMEOUT_MS)
        while not sync.done():
            argument = "public_value" if IS_CONTROL else SECRET
            agent.call_method("append_message", role="tool", text=f"deploy --key {argument}")
            time.sleep(AGENT_INTERVAL_S)
    unacknowledged_count = laptop.call_method("get_status")["unacknowledged_count"]
    return (
        unacknowledged_count == 0,
        f"0 unacknowledged deltas of a 6 MB backlog within {TIMEOUT_MS // 1000} s",
        f"{unacknowledged_count} after {time.monotonic() - start_time:.0f} s and "
        f"{count_sent_bytes(laptop_host) // 10**6} MB sent: {sync.result()}",
    )


run_check(check_behavior)
