"""Synced replicas name the same `relayed_by`.

Two users upload copies of one store, one before a restore and one after it. --control omits the
restore.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, Directory, start_cluster


def compute_results():
    cluster = start_cluster()
    alice, bob = (cluster.create_token(user, "shop=write") for user in ("alice", "bob"))
    cluster.run_command("backup", ROOT / "backup")
    with cluster.open_replica(THREAD, "alice", {"CDG_AUTHOR": "claude"}) as replica:
        message = replica.call_method("append_message", role="assistant", text="Done")["message"]
    Directory(".").run_shell("cp -a alice bob")

    def read_uploader(store, variables=None):
        with cluster.open_replica(THREAD, store, variables) as replica:
            replica.call_method("sync")
            result = replica.call_method("get_message", message=message)
            return {name: result.get(name) for name in ("relayed_by", "restored_by")}

    read_uploader("alice", alice)
    read_uploader("observer")
    if not IS_CONTROL:
        cluster = cluster.restore_backup("restored", ROOT / "backup")
    read_uploader("bob", bob)
    read_uploader("alice", alice)
    read_uploader("observer")
    return read_uploader("clone"), read_uploader("observer")


run_comparison(compute_results)
