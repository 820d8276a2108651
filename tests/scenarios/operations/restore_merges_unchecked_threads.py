"""One name that is initialized in two unrelated directories gives two threads, also if a restore
has lost the first.

rpc: `cdg rpc` syncs the first checkout's store. --control runs `cdg sync` instead.
no_commit: the repositories have no commit. --control commits their files.
one_commit: only the first repository has a commit.
rpc_free_name: no thread takes the name, so `cdg rpc` must upload the lost one again.
"""

# /// cases
# no_commit = { duration_s = 3 }
# one_commit = { duration_s = 3 }
# rpc = { duration_s = 3 }
# rpc_free_name = { duration_s = 3 }
# ///

import json
import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, Directory, start_cluster, sync_directories
from support.replicas import Replica, RpcError


def create_checkout(name, has_commit):
    checkout = Directory(name)
    checkout.write_file("README", f"{name}\n") if has_commit else checkout.root.mkdir()
    checkout.run_shell("git init -q" + "; git add -A; git commit -qm base" * has_commit)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.write_file(f"{name}.txt", f"by {name}\n")
    checkout.run_shell("cdg sync")
    return checkout


def sync_store(checkout, cluster):
    """Returns the message of the error, if any."""
    (store,) = checkout.root.glob(".git/cdg/stores/*/store")
    with Replica(store, THREAD, cluster.variables) as replica:
        try:
            replica.call_method("sync")
        except RpcError as error:
            return str(error)
    return ""


def list_cloned_files(checkout, thread, directory_name):
    checkout.run_shell(f"cdg clone {thread} ../{directory_name}")
    return sorted(path.name for path in (ROOT / directory_name).glob("*.txt"))


def compute_results(case_name):
    has_commit = case_name.startswith("rpc") or IS_CONTROL
    cluster = start_cluster()
    cluster.run_command("backup", ROOT / "backup")
    first = create_checkout("first", has_commit or case_name == "one_commit")
    cluster.restore_backup("restored", ROOT / "backup")
    if case_name == "rpc_free_name":
        error = sync_store(first, cluster)
        return ("", ["first.txt"]), (error, list_cloned_files(first, THREAD, "reader"))
    second = create_checkout("second", has_commit)
    error = sync_store(first, cluster) if case_name == "rpc" and not IS_CONTROL else None
    sync_directories(first, second)
    new_name = json.loads(cluster.run_command("status", "--json", cwd=first.root).stdout)["thread"]
    return (["second.txt"], ["first.txt"], True), (
        list_cloned_files(second, THREAD, "reader"),
        list_cloned_files(second, new_name, "other-reader"),
        error is None or f"is now {new_name}" in error,
    )


run_comparison(compute_results, sys.argv[1])
