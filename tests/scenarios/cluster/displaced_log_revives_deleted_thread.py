"""A node that returns after a forced recovery must keep a deletion that it has acknowledged.

While node 3 is down, `cdg threads delete` succeeds. The other nodes then crash, and node 2 loses
its disk. The operator forces recovery without node 1, which then returns. In the control, the crash
follows the deletion by 2 s.

known: node 3 has the thread.
unknown: the thread was created while node 3 was down, so only node 1 can bring it back.
swapped: as unknown, but nodes 1 and 2 swap their roles, so both a host and a follower return.
continued: as known, and the recovered cluster acknowledges another message of the thread.
"""

# /// cases
# known = { duration_s = 15 }
# unknown = { duration_s = 15 }
# swapped = { duration_s = 15 }
# continued = { duration_s = 15 }
# ///

import shutil
import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError

PROMPT, THREAD = "Deploy with the key Qm7xT2pLw9Rk4ZsB", "web/task"


def compute_results():
    cluster = Cluster(shard_count=1)
    cluster.write_messages("web/other", ["first"])
    returning_id, erased_id = (2, 1) if "swapped" in sys.argv else (1, 2)
    is_known = "known" in sys.argv or "continued" in sys.argv
    if is_known:
        cluster.write_messages(THREAD, [PROMPT])
    time.sleep(2)  # The third voter has the messages too.
    cluster.kill_nodes(3)
    if not is_known:
        cluster.write_messages(THREAD, [PROMPT])
    cluster.run_command("threads", "delete", THREAD, "--yes")
    if IS_CONTROL:
        time.sleep(2)
    cluster.kill_nodes(1, 2)
    shutil.rmtree(cluster.directory / f"node-{erased_id}/data")
    cluster.start_nodes(erased_id, 3)
    time.sleep(4)  # The other node counts as silent.
    cluster.run_command("cluster", "force-recover", "--accept-data-loss")
    print("before the return:", cluster.read_messages(THREAD))
    if "continued" in sys.argv:
        cluster.write_messages(THREAD, ["later"])

    cluster.start_nodes(returning_id)
    cluster.require_health()
    log = (cluster.directory / f"{returning_id}.log").read_text()
    assert "saved a shard" in log, "nothing was displaced"
    texts = cluster.read_messages(THREAD)
    return "deleted", "deleted" if isinstance(texts, RpcError) else texts


run_comparison(compute_results)
