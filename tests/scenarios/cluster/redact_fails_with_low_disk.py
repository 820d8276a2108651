"""`cdg redact` must work while the cluster has low disk space, also from a store with a save
that the cluster refuses.

--control omits that save.
"""

# /// cases
# default = { duration_s = 33 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.node_faults import (
    download_messages,
    get_conditions,
    reduce_free_space,
    start_cluster,
    upload_message,
)
from support.replicas import Replica

SECRET = "made-up-secret-4f9a1c77"


def check_behavior(directory):
    cluster = start_cluster(directory, disk_sizes_mib=(100, 100, 100))
    variables = cluster.variables | cluster.create_token("alice", "web=write")
    replica = Replica(directory / "store", "web/first", variables)
    replica.call_method("append_message", role="user", text=f"use {SECRET}")
    replica.call_method("sync")
    assert not upload_message(directory, variables, "web/second", f"copy of {SECRET}")
    for node in cluster.nodes:
        reduce_free_space(node, 17)
    assert wait_until(
        lambda: all(get_conditions(cluster, node) == ["low_disk_space"] for node in cluster.nodes)
    )
    if not IS_CONTROL:
        replica.call_method("append_message", role="user", text="editing continues locally")
    replica.kill_process()
    result = cluster.run_command(
        "redact", "--store", replica.store, "--text", SECRET, variables=variables, check=False
    )
    print(f"cdg redact exited with {result.returncode}: {result.stdout}{result.stderr}")
    threads = [
        thread
        for thread in ("web/first", "web/second")
        if SECRET in "".join(download_messages(directory, variables, thread))
    ]
    return "threads with the secret: []", f"threads with the secret: {threads}"


run_comparison(check_behavior, ROOT)
