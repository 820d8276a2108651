"""A fork must not upload a file that its repository ignores.

After `cdg fork`, the repository commits an ignore rule for a key file. A copy of that file at
the same path in the fork is uploaded. --control creates the fork after the rule.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    commands = ["cdg fork ../task", "echo key.txt > .gitignore; git add -A; git commit -qm rule"]
    owner.run_shell("; ".join(reversed(commands) if IS_CONTROL else commands))
    owner.write_file("key.txt", SECRET)
    owner.run_shell("cdg sync; cp key.txt ../task; cdg sync")
    return False, "key.txt" in read_cluster_files(cluster, branch="task")


run_comparison(compute_results)
