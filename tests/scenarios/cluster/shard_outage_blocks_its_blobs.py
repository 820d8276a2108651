"""A thread can be cloned while its three nodes run, whatever happens to the other two.

Those two hold the majority of shard 0, which has some of its files. With --control, only one dies.
"""

# /// cases
# default = { duration_s = 20, failure = 'got .*sync did not finish' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_repository
from support.local_cluster import Cluster, select_thread_apart_from_shard_0


def compute_results():
    cluster = Cluster(node_count=5, shard_count=10)
    thread, other_ids = select_thread_apart_from_shard_0(cluster)
    checkout = create_repository("checkout", {f"{index}.txt": f"{index}\n" for index in range(200)})
    checkout.variables = dict(cluster.variables)
    checkout.run_shell(f"cdg init --thread {thread}; cdg sync")
    cluster.kill_nodes(*other_ids[: 1 if IS_CONTROL else 2])
    result = cluster.read_messages(thread)
    return "success", "success" if isinstance(result, list) else str(result)


run_comparison(compute_results)
