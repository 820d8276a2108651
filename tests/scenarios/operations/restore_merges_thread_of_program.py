"""A checkout whose thread a restore has lost does not merge with an unrelated thread of that name.

Only a program has written the second thread. With --control, a checkout creates it.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def create_checkout(name):
    checkout = create_repository(name, {f"{name}.txt": f"by {name}\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    return checkout


def compute_results():
    cluster = start_cluster()
    cluster.run_command("backup", ROOT / "backup")
    first = create_checkout("first")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    if IS_CONTROL:
        create_checkout("second")
    else:
        with cluster.open_replica(THREAD) as replica:
            replica.call_method("create_file", path="second.txt", text="by second\n")
            replica.call_method("sync")
    first.run_shell("cdg sync")
    return ["second.txt"], [path for path in read_cluster_files(cluster) if path.endswith(".txt")]


run_comparison(compute_results)
