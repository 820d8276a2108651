"""`cdg threads` must list the size of a thread whose live session spanned a restart of its host.

--control omits the restart.
"""

# /// cases
# default = { duration_s = 14 }
# ///

import json
import time

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.releases import stop_nodes
from support.restored_secrets import THREAD, generate_text


def check_size():
    cluster = Cluster()
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("connect")
        time.sleep(4)  # A relayed session moves to the host within 2 s.
        for text in ("first", generate_text(8_000_000)):
            replica.call_method("append_message", role="user", text=text)
            replica.call_method("sync")
        if not IS_CONTROL:
            host = cluster.get_status("--thread", THREAD)["host"]
            node_id = next(i for i, address in cluster.addresses.items() if address == host)
            stop_nodes(cluster, node_id)
            cluster.start_nodes(node_id)
            cluster.require_health()
        replica.call_method("sync")
    assert len(cluster.read_messages(THREAD)) == 2
    time.sleep(5)
    thread = json.loads(cluster.run_command("threads", "--json").stdout)["threads"][0]
    return thread["byte_count"] > 5_000_000, "over 5,000,000 bytes", thread["byte_count"]


run_check(check_size)
