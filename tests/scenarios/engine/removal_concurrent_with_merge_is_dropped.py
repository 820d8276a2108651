"""A removal that is concurrent with a merge takes effect, or is a conflict.

`main` and a fork both add one equal file. Alice merges the fork while Bob, who is also on `main`,
removes that file. Both then sync. The argument `checkouts` uses working directories instead of RPC.
With `upstream`, both use RPC on the fork, and Alice merges `main`.
The result may depend on random IDs, so several threads are tried.
--control: Bob syncs the merge before the removal.
"""

# /// cases
# default = { duration_s = 3 }
# checkouts = { duration_s = 8 }
# upstream = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_check
from support.engine import create_checkout
from support.local_cluster import Cluster

THREAD_COUNT = 12
SOURCE, TARGET = ("main", "fork") if "upstream" in sys.argv else ("fork", "main")
BASE, LINE = "import os\n\n\ndef main():\n    pass\n", "import pdb\n"


def is_dropped_over_rpc(cluster, thread):
    with cluster.open_replica(thread) as first, cluster.open_replica(thread) as second:
        alice, bob = first.call_method, second.call_method
        alice("create_file", path="a.py", text=BASE)
        alice("create_branch", branch="fork", switch=False)
        for branch in ("main", "fork"):
            alice("create_file", branch=branch, path="debug.py", text=LINE)
        alice("sync")
        bob("sync")
        alice("merge_branch", branch=SOURCE, into=TARGET)
        alice("sync")
        if IS_CONTROL:
            bob("sync")
        bob("remove_file", branch=TARGET, path="debug.py")
        bob("sync")
        text = "".join(bob("read_files", branch=TARGET)["files"].values())
        return LINE in text and not bob("list_conflicts", branch=TARGET)["conflicts"]


def is_dropped_in_checkouts(cluster, thread):
    name = thread.split("/")[1]
    alice = create_checkout(cluster, {"a.py": BASE}, thread, f"alice-{name}")
    bob, fork = ROOT / f"bob-{name}", ROOT / f"fork-{name}"
    cluster.run_command("fork", fork, "-b", "fork", cwd=alice)
    path = "debug.py"
    for directory in (alice, fork):
        (directory / path).write_text(LINE)
    cluster.run_command("sync", cwd=alice)
    cluster.run_command("clone", thread, bob)
    cluster.run_command("merge", "fork", cwd=alice)
    cluster.run_command("sync", cwd=alice)
    if IS_CONTROL:
        cluster.run_command("sync", cwd=bob)
    assert (bob / path).read_text().count(LINE) == 1
    (bob / path).unlink()
    results = [cluster.run_command(c, cwd=bob, check=False) for c in ("sync", "status")]
    output = "".join(result.stdout + result.stderr for result in results).lower()
    has_returned = (bob / path).exists() and LINE in (bob / path).read_text()
    return has_returned and "conflict" not in output and "warning" not in output


def check_promise():
    cluster = Cluster(node_count=1, shard_count=1)
    is_dropped = is_dropped_in_checkouts if "checkouts" in sys.argv else is_dropped_over_rpc
    count = sum(is_dropped(cluster, f"project/{index}") for index in range(THREAD_COUNT))
    return count == 0, "no deletion undone without a conflict", f"{count} of {THREAD_COUNT}"


run_check(check_promise)
