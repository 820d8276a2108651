"""After the loss of all state, `cdg clone THREAD .` must keep recording the thread's own files.

The uncommitted file comes from the previous thread. --control creates it in the current thread.
"""

# /// cases
# default = {}
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster, owner = start_cluster(), create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD if IS_CONTROL else 'shop/first'}")
    owner.run_shell("echo one > new.py; cdg sync")
    if not IS_CONTROL:
        owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    owner.run_shell(f"rm -rf .git/cdg; cdg clone {THREAD} .; echo two >> new.py; cdg sync")
    return "one\ntwo\n", read_cluster_files(cluster)["new.py"]


run_comparison(compute_results)
