"""On a full disk, a write that has nothing to save must not end `cdg rpc`.

A store is synced and closed, its disk is filled, and a new process repeats a write. Each call must
succeed or fail as `storage`, and a read must then work. With --control the disk is not filled.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.stores import fill_file_system, get_outcome, mount_tmpfs, open_replica

from cdg_client import ProcessExitedError

MESSAGE = {"role": "user", "text": "hello", "external_id": "line-1"}
CALLS = {"append_message": MESSAGE, "merge_branch": {"branch": "fork"}}


def compute_results():
    cluster, disk, results = Cluster(node_count=1), mount_tmpfs("disk", 4), {}
    for method, parameters in CALLS.items():
        store, thread = f"disk/{method}", f"project/{method}"
        with open_replica(store, cluster, thread=thread) as replica:
            replica.call_method("append_message", **MESSAGE)
            replica.call_method("create_branch", branch="fork", switch=False)
            replica.call_method("merge_branch", branch="fork")
            replica.sync()
        filler_path = None if IS_CONTROL else fill_file_system(disk)
        replica = open_replica(store, cluster, thread=thread)
        print(method, repr(get_outcome(replica.call_method, method, **parameters)))
        outcome = get_outcome(replica.call_method, "list_messages")
        results[method] = "exited" if isinstance(outcome, ProcessExitedError) else "running"
        get_outcome(replica.close)
        if filler_path:
            filler_path.unlink()
    return dict.fromkeys(CALLS, "running"), results


run_comparison(compute_results)
