"""Untracked files that predate the thread must stay local.

An untracked nested repository predates the thread. When its `.git` is removed, all its files
are uploaded, although nobody added them. --control makes it a plain directory from the start.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner")
    owner.write_file("notes/passwords.txt", SECRET)
    if not IS_CONTROL:
        owner.run_shell("git init -q notes")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync; rm -rf notes/.git; cdg sync")
    return ["app.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
