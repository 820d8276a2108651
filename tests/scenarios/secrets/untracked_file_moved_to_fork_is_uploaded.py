"""An untracked file that predates the thread must stay local after a move.

The file is moved into a subdirectory of a fork, and the next sync uploads it. --control moves
it within the checkout.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_fork,
    create_repository,
    read_cluster_files,
    start_cluster,
)


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner", {"data/README": "Inputs\n"})
    owner.write_file("customers.csv", SECRET)
    owner.run_shell(f"cdg init --thread {THREAD}")
    create_fork(owner, "analysis")
    owner.run_shell(f"mv customers.csv {'.' if IS_CONTROL else '../analysis'}/data; cdg sync")
    files = read_cluster_files(cluster) | read_cluster_files(cluster, branch="analysis")
    return [], [path for path, text in files.items() if SECRET in text]


run_comparison(compute_results)
