"""A path MTU black hole drops node 3's packets of over 1,400 bytes. Its heartbeats pass, so it
keeps shards in which it cannot commit.

With --control, all packets of node 3 are dropped.
"""

# /// cases
# default = { duration_s = 53, needs = ["nft"] }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_checked, run_comparison
from support.node_faults import generate_text, start_cluster, upload_message

MAX_PACKET_BYTES = 0 if IS_CONTROL else 1400


def check_behavior(directory):
    cluster = start_cluster(directory, shard_count=32)
    first, second, third = cluster.nodes
    variables = cluster.variables | {"CDG_SERVER": f"{first.address},{second.address}"}
    thread = next(
        name
        for name in (f"project/thread-{index}" for index in range(100))
        if cluster.find_host(name) is third
    )
    assert upload_message(directory, variables, thread, generate_text(20000)) is None, (
        "the sync before the fault failed"
    )
    rules = "".join(
        f"ip {field} {third.ip} meta length > {MAX_PACKET_BYTES} drop; "
        for field in ("saddr", "daddr")
    )
    run_checked(
        "nft",
        "-f",
        "-",
        input=(
            "table ip fault "
            f"{{ chain forwarding {{ type filter hook forward priority 0; {rules}}}; }}\n"
        ),
    )
    time.sleep(5)
    return None, upload_message(
        directory, variables, thread, generate_text(20000), timeout_ms=45000
    )


run_comparison(check_behavior, ROOT)
