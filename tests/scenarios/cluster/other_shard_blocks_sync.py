"""A thread syncs while its three nodes run, whatever happens to the other two nodes of the cluster.

Those two hold the majority of shard 0. `token`: the client has a user's token. `blobs`: it has new
binary files. `redaction`: it has redacted a binary file. With --control, only one node dies.

A teammate must get the new files during the outage, and a new store after it. The redaction must be
pending only during the outage. A token that is then revoked must be refused in a second outage.
"""

# /// cases
# blobs = { duration_s = 30 }
# redaction = { duration_s = 30 }
# token = { duration_s = 40 }
# ///

import random
import sys
import time

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import create_repository
from support.local_cluster import Cluster, select_thread_apart_from_shard_0

VARIANT = sys.argv[1]
BLOBS = {
    f"{index}.bin": b"\xff" + random.Random(index).randbytes(100 if index % 10 else 1 << 20)
    for index in range(100)
}


def check_blobs(name):
    assert all((ROOT / name / path).read_bytes() == content for path, content in BLOBS.items())


def compute_results():
    cluster = Cluster(node_count=5, shard_count=10)
    thread, other_ids = select_thread_apart_from_shard_0(cluster)
    checkout = create_repository("checkout", {"key.bin": b"\xffkey"})
    checkout.variables = dict(cluster.variables)
    if VARIANT == "token":
        checkout.variables |= cluster.create_token("user", "project=write")
    checkout.run_shell(f"cdg init --thread {thread}; cdg sync")
    cluster.run_command("clone", thread, ROOT / "during")
    other_ids = other_ids[: 1 if IS_CONTROL else 2]
    cluster.kill_nodes(*other_ids)
    time.sleep(6)  # A node trusts its last check of a token for less than 5 s.

    checkout.write_file("notes.txt", "text\n")
    if VARIANT == "blobs":
        for path, content in BLOBS.items():
            checkout.write_file(path, content)
    if VARIANT == "redaction":
        checkout.run_shell("env -u CDG_SERVER cdg redact --path key.bin")
    result = checkout.run_shell("cdg sync --timeout 20", check=False)
    if result.returncode:
        return "success", result.stderr
    is_pending = "A shard is unavailable" in result.stdout
    if VARIANT == "blobs":
        cluster.run_command("sync", "--timeout", 20, cwd=ROOT / "during")
        check_blobs("during")

    cluster.start_nodes(*other_ids)
    cluster.require_health()
    if VARIANT == "blobs":
        cluster.run_command("clone", thread, ROOT / "after")
        check_blobs("after")
    assert wait_until(lambda: not checkout.run_json("sync")["is_erasure_pending"], 30)
    if VARIANT == "token":
        cluster.run_command("token", "revoke", "--user", "user")
        cluster.kill_nodes(*other_ids)
        time.sleep(6)
        assert checkout.run_shell("cdg sync --timeout 5", check=False).returncode
    return VARIANT == "redaction" and not IS_CONTROL, is_pending


run_comparison(compute_results)
