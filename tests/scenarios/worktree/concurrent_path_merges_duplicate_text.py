"""Two RPC replicas merge a worktree of an older commit at once. Its missing line must exist once.

With --control the second replica receives the first merge before its own. With the argument
`checkouts`, two working directories merge instead. With `reset`, the worktree starts at HEAD, and
git then resets it.
"""

# /// cases
# default = { duration_s = 3 }
# checkouts = { duration_s = 3 }
# "checkouts reset" = { duration_s = 3 }
# reset = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    create_subagent_worktree,
    read_cluster_files,
    start_cluster,
    sync_directories,
)


def merge_in_checkouts(owner, guest):
    for directory in (owner, guest):
        directory.run_shell("cdg merge task")
        if IS_CONTROL:
            sync_directories(owner, guest)
    sync_directories(owner, guest, owner, guest)
    assert owner.read_file("app.py") == guest.read_file("app.py"), "the checkouts differ"


def merge_in_replicas(cluster):
    with cluster.open_replica(THREAD) as first, cluster.open_replica(THREAD) as second:

        def sync_replicas():
            for replica in (first, second):
                replica.call_method("sync")

        sync_replicas()
        first.call_method("merge_branch", branch="task")
        if IS_CONTROL:
            sync_replicas()
        second.call_method("merge_branch", branch="task")
        sync_replicas()
        sync_replicas()
        conflicts, other_conflicts = (
            replica.call_method("list_conflicts")["conflicts"] for replica in (first, second)
        )
        assert conflicts == other_conflicts, "the replicas list different conflicts"
        return conflicts


def compute_results():
    cluster, owner = start_cluster(), create_repository("owner")
    owner.run_shell("echo feature >> app.py; git commit -qam feature")
    guest = clone_repository(owner, "guest")
    owner.run_shell(f"cdg init --thread {THREAD}")
    worktree = create_subagent_worktree(owner, "task", "HEAD" if "reset" in sys.argv else "HEAD~")
    if "reset" in sys.argv:
        worktree.run_shell_call("git reset -q --hard HEAD~")
    worktree.run_shell_call("echo pass > new.py")
    owner.run_shell("cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .")
    conflicts = []
    if "checkouts" in sys.argv:
        merge_in_checkouts(owner, guest)
    else:
        conflicts = merge_in_replicas(cluster)
    files = read_cluster_files(cluster)
    assert "new.py" in files, "the merge lacks new.py"
    return (1, []), (files["app.py"].count("feature"), conflicts)


run_comparison(compute_results)
