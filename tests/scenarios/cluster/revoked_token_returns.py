"""A revoked token must stay revoked when a delayed copy of the request that created it reaches a
node.

The route to node 1 gains 10 s of latency after the TLS ClientHello, so `cdg token create`
repeats its request on node 2. The proxy changes, reorders and duplicates nothing. --control adds
no latency.
"""

import json
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.node_faults import start_cluster, start_delay_proxy, upload_message

DELAY_S = 0 if IS_CONTROL else 10


def check_behavior(directory):
    cluster = start_cluster(directory)
    start_delay_proxy(
        "127.0.0.1:9001",
        cluster.nodes[0],
        lambda is_to_node, read_index: DELAY_S if is_to_node and read_index > 0 else 0,
    )
    start_time = time.monotonic()
    tokens = []
    for _ in range(
        3
    ):  # On a busy machine, the client can leave node 1 before it has sent its request.
        result = cluster.run_command(
            "token",
            "create",
            "--json",
            "--user",
            "build-job",
            "--role",
            "web=write",
            variables={"CDG_ADDRESS_MAP": f"{cluster.nodes[0].address}=127.0.0.1:9001"},
        )
        tokens.append(json.loads(result.stdout)["token"])

    def count_accepted_tokens():
        errors = [
            upload_message(directory, cluster.variables | {"CDG_TOKEN": token}, "web/task", "hello")
            for token in tokens
        ]
        assert all(not error or error.kind == "unauthorized" for error in errors), errors
        return errors.count(None)

    assert count_accepted_tokens() == len(tokens)
    assert cluster.run_command("token", "revoke", "--user", "build-job").returncode == 0
    print(f"accepted when `cdg token revoke` returned: {count_accepted_tokens()}")
    time.sleep(max(0, start_time + 16 - time.monotonic()))
    print(cluster.run_command("token", "list").stdout)
    return "0 revoked tokens can upload", f"{count_accepted_tokens()} revoked tokens can upload"


run_comparison(check_behavior, ROOT)
