"""Two uploaders must restore a lost entry without a digest, also if each has the other's deltas.

Each of two users with the write role uploads one message, and a restore discards it. An
administrator's replica uploads both as one entry, which release 0.4 archives. Both users download
it, which --control omits. After an upgrade the bucket loses the object, and both users sync.
"""

# /// cases
# default = { duration_s = 45, failure = "got .*storage is unavailable: object .* not found" }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_hex_text
from support.object_storage import Bucket, wait_for_objects
from support.operations import sum_metric
from support.releases import select_release, upgrade_cluster
from support.replicas import RpcError

THREAD = "shop/task"
USERS = ("alice", "bob")


def compute_results():
    select_release("0.4")
    bucket, cluster = Bucket(), Cluster(node_count=1, shard_count=1)
    tokens = {user: cluster.create_token(user, "shop=write") for user in USERS}
    cluster.run_command("backup", ROOT / "backup")
    for index, user in enumerate(USERS, 1):
        with cluster.open_replica(THREAD, user, tokens[user]) as replica:
            replica.call_method("append_message", role="user", text=generate_hex_text(30_000))
            replica.call_method("sync")
        assert len(cluster.read_messages(THREAD, "reader")) == index
        cluster = cluster.restore_backup(f"cluster-{index}", ROOT / "backup")
    assert len(cluster.read_messages(THREAD, "reader")) == len(USERS)
    for user in () if IS_CONTROL else USERS:
        assert len(cluster.read_messages(THREAD, user, tokens[user])) == len(USERS)
    bucket.write_settings(cluster)
    wait_for_objects(cluster, 1)
    bucket.objects.clear()
    upgrade_cluster(cluster)
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_missing_objects") == 1)
    for user in USERS:
        print(user, str(cluster.read_messages(THREAD, user, tokens[user]))[:200])
    result = cluster.read_messages(THREAD)
    return "2 messages", str(result) if isinstance(result, RpcError) else f"{len(result)} messages"


run_comparison(compute_results)
