"""The guide's steps for a lost object must not delete the only copy of its thread.

The replica is a repository that has started its next thread. The operator first tries to delete the
thread, as the guide of release 0.4 said. The control omits that. The replica's sync must keep the
thread, and restore it on the cluster. In `damaged`, a bit of the object flips instead.
"""

# /// cases
# default = { duration_s = 12 }
# damaged = { duration_s = 20 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import create_repository, start_cluster
from support.node_faults import generate_hex_text
from support.object_storage import ObjectStorage, write_archive_settings
from support.operations import restart_cluster, sum_metric
from support.replicas import RpcError

PROMPT = "Raise the rate"


def compute_results():
    storage, cluster = ObjectStorage("archive"), start_cluster()
    laptop = create_repository("laptop")
    laptop.run_shell("cdg init --thread shop/first")
    laptop.send_hook("UserPromptSubmit", prompt=PROMPT)
    laptop.run_write_call("rates.txt", generate_hex_text(30_000) + "\n")
    laptop.send_hook("Stop", last_assistant_message="Done.")
    laptop.send_hook("SessionEnd")
    laptop.run_shell("git add -A; git commit -qm rates; cdg sync")
    laptop.run_shell("cdg init --thread shop/second; cdg sync")

    write_archive_settings(cluster, storage.format_settings("archive"))
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_objects") == 1)
    key, content = storage.buckets["archive"].popitem()
    if "damaged" in sys.argv:
        storage.buckets["archive"][key] = content[:-1] + bytes([content[-1] ^ 1])
    restart_cluster(cluster)
    if "damaged" in sys.argv:  # Only a read finds the damage.
        assert isinstance(cluster.read_messages("shop/first"), RpcError)
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_missing_objects") == 1)
    if not IS_CONTROL:
        cluster.run_command("threads", "delete", "shop/first", "--yes", check=False)

    print(laptop.run_shell("cdg sync", check=False).stdout)
    log = laptop.run_shell("cdg init --thread shop/first; cdg log --oneline", check=False)
    messages = cluster.read_messages("shop/first")
    actual = {
        "on the replica": PROMPT in log.stdout,
        "on the cluster": not isinstance(messages, RpcError) and PROMPT in messages,
    }
    return dict.fromkeys(actual, True), actual


run_comparison(compute_results)
