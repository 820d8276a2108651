"""One name that is initialized in two unrelated directories gives two threads, also if a restore
has lost the first.

rpc: `cdg rpc` syncs the first checkout's store. --control runs `cdg sync` instead.
no_commit: the repositories have no commit. --control commits their files.
"""

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, Directory, start_cluster, sync_directories
from support.local_cluster import Replica


def create_checkout(name, has_commit):
    checkout = Directory(name)
    checkout.write_file("README", f"{name}\n") if has_commit else checkout.root.mkdir()
    checkout.run_shell("git init -q" + "; git add -A; git commit -qm base" * has_commit)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.write_file(f"{name}.txt", f"by {name}\n")
    checkout.run_shell("cdg sync")
    return checkout


def compute_results(case_name):
    has_commit = case_name == "rpc" or IS_CONTROL
    cluster = start_cluster()
    cluster.run_command("backup", ROOT / "backup")
    first = create_checkout("first", has_commit)
    cluster.restore_backup("restored", ROOT / "backup")
    second = create_checkout("second", has_commit)
    if case_name == "rpc" and not IS_CONTROL:
        (store,) = first.root.glob(".git/cdg/stores/*/store")
        with Replica(store, THREAD, cluster.variables) as replica:
            replica.call_method("sync")
    sync_directories(first, second)
    second.run_shell(f"cdg clone {THREAD} ../reader")
    return ["second.txt"], sorted(path.name for path in (ROOT / "reader").glob("*.txt"))


run_comparison(compute_results, sys.argv[1])
