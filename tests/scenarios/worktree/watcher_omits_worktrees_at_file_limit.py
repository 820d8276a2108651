"""A running watcher must upload the saves of every working directory of its repository.

The repository has 75 git worktrees, each with its own thread, and the soft limit on open files is
the usual 1,024. With --control, that limit is 4,096, like the hard limit in both cases.
"""

# /// cases
# default = { duration_s = 70, failure = 'got .*Too many open files' }
# ///

import resource
import subprocess
import time

from support.case import CDG, IS_CONTROL, ROOT, run_check, wait_until
from support.directories import Directory, create_repository, read_cluster_files, start_cluster

WORKTREE_COUNT, HARD_LIMIT = 75, 4096
SOFT_LIMIT = HARD_LIMIT if IS_CONTROL else 1024


def check_behavior():
    cluster, checkout = start_cluster(), create_repository("shop")
    checkout.run_shell("cdg init --thread shop/main")
    names = [f"task-{index}" for index in range(WORKTREE_COUNT)]
    worktrees = {f"shop/{name}": Directory(name) for name in names}
    for thread, worktree in worktrees.items():
        checkout.run_shell(f"git worktree add -q {worktree.root}")
        worktree.run_shell(f"cdg init --thread {thread}")
    checkout.run_shell("cdg sync")
    log_path = ROOT / "watcher.log"
    watcher = subprocess.Popen(
        [CDG, "watch"],
        cwd=checkout.root,
        stdout=log_path.open("w"),
        stderr=subprocess.STDOUT,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (SOFT_LIMIT, HARD_LIMIT)),
    )
    time.sleep(10)
    for worktree in worktrees.values():
        worktree.replace_text("app.py", "compute(1)", "compute(1000)")
    missing_threads = set(worktrees)

    def has_all_saves():
        for thread in list(missing_threads):
            if "compute(1000)" in read_cluster_files(cluster, thread)["app.py"]:
                missing_threads.remove(thread)
        return not missing_threads

    wait_until(has_all_saves, timeout_s=40, interval_s=2)
    errors = [line for line in log_path.read_text().splitlines() if "open files" in line]
    return (
        not missing_threads,
        f"the saves of all {WORKTREE_COUNT} worktrees on the cluster",
        f"{len(missing_threads)} missing; watcher exit status {watcher.poll()}; {errors[-1:]}",
    )


run_check(check_behavior)
