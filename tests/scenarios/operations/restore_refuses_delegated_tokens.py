"""A sandbox's token must work after a restore with `--previous-dir`.

The token and its parent are older than the backup. The sandbox has one acknowledged message that
the backup lacks. In the control, the sandbox uses the parent token.
"""

# /// cases
# default = { duration_s = 10, failure = 'got \[.before the backup.\]$' }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

THREAD, TEXTS = "shop/task", ["before the backup", "after the backup"]


def write_message(cluster, variables, text):
    with cluster.open_replica(THREAD, "sandbox", variables) as replica:
        replica.call_method("append_message", role="assistant", text=text)
        replica.call_method("sync")


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    variables = cluster.create_token("alice", "shop=write")
    if not IS_CONTROL:
        arguments = ["token", "delegate", "--thread", THREAD, "--expires-in", "12h"]
        token = cluster.run_command(*arguments, variables=variables).stdout.strip()
        variables = {"CDG_TOKEN": token}
    write_message(cluster, variables, TEXTS[0])
    cluster.run_command("backup", ROOT / "backup")
    write_message(cluster, variables, TEXTS[1])

    cluster = cluster.restore_backup("restored", ROOT / "backup")
    print("the sandbox's sync:", cluster.read_messages(THREAD, "sandbox", variables))
    return TEXTS, cluster.read_messages(THREAD)


run_comparison(compute_results)
