"""During a replacement of the administrator token, "the new token works throughout".

Node 4 restarts with the new token, and then fails. Node 3 restarts before its cdg.toml is edited.
With `partition`, all files are edited first, as documented: node 3 has restarted before the
replacement while it was partitioned, and the partition ends while node 4 is down. --control omits
the restart of node 3.
"""

# /// cases
# default = { duration_s = 40 }
# partition = { duration_s = 40 }
# ///

import json
import re
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.network_cluster import Cluster, cut_links, list_pairs

IS_PARTITIONED = "partition" in sys.argv


def restart_node(node):
    node.kill_process()
    node.start_process()


def compute_results():
    cluster = Cluster(ROOT, shard_count=5, node_count=5)
    first, second, third = (cluster.nodes[index] for index in (3, 2, 1))
    cluster.variables["CDG_SERVER"] = third.address
    if IS_PARTITIONED:
        restore_links = cut_links(list_pairs(second, cluster.nodes))
        if not IS_CONTROL:
            restart_node(second)
    arguments = ("token", "create", "--json", "--user", "admin", "--role", "*=admin")
    record = json.loads(cluster.run_command(*arguments).stdout)
    for node in cluster.nodes if IS_PARTITIONED else [first]:
        path, line = node.directory / "cdg.toml", f'admin_token_hash = "{record["hash"]}"'
        path.write_text(re.sub(r"admin_token_hash = .*", line, path.read_text()))
    restart_node(first)
    time.sleep(8)
    first.kill_process()
    time.sleep(5)
    if IS_PARTITIONED:
        restore_links()
    elif not IS_CONTROL:
        restart_node(second)
    time.sleep(20)
    result = cluster.run_command("token", "list", variables={"CDG_TOKEN": record["token"]})
    return {"is_revoked": False}, {"is_revoked": "revoked" in result.stderr}


run_comparison(compute_results)
