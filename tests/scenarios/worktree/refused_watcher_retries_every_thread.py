"""A watcher whose token is refused must not reconnect every second for each waiting thread.

An enabled repository has 40 short conversations after its token was revoked. The network namespace
then counts the new TCP connections of the idle watcher. With --control, the token stays valid.
"""

# /// cases
# default = { duration_s = 60, failure = 'got \d{2,}$' }
# ///

import time
from pathlib import Path

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session
from support.local_cluster import Cluster

CONVERSATION_COUNT, SETTLE_S, MEASUREMENT_S, MAX_CONNECTION_COUNT = 40, 15, 10, 100


def count_connections():
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=2)
    checkout = Checkout("shop", {"app.py": "start = 0\n"}, cluster=cluster)
    checkout.variables |= cluster.create_token("joelle", "shop=write")
    checkout.enable_recording()
    checkout.run_shell("cdg init --thread shop/first; cdg sync")
    if not IS_CONTROL:
        cluster.run_command("token", "revoke", "--user", "joelle")
    for index in range(CONVERSATION_COUNT):
        session = Session(checkout)
        session.submit_prompt(f"Add file {index}")
        session.run_write(f"file{index}.py", f"value = {index}\n")
        session.end_session()
        time.sleep(0.3)  # Exceeds the interval at which the watcher looks for a new thread.
    time.sleep(SETTLE_S)
    start_count = count_connections()
    time.sleep(MEASUREMENT_S)
    connection_count = count_connections() - start_count
    return (
        connection_count <= MAX_CONNECTION_COUNT,
        f"at most {MAX_CONNECTION_COUNT} connections in {MEASUREMENT_S} s",
        connection_count,
    )


run_check(check_behavior)
