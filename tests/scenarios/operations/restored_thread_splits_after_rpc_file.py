"""A restore loses a checkout's thread, and a program with a new store writes to that name first.

The program may have meant the lost thread (`extends`) or one of its own (`starts`). It sends the
same requests, so both get two complete threads, and the checkout is told its new name. --control
lets the checkout return first, after which the program extends its thread.
"""

# /// cases
# extends = { duration_s = 3 }
# starts = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster

MESSAGES = {"extends": "the build of this thread has passed", "starts": "an unrelated task"}


def compute_results(intention):
    cluster = start_cluster()
    cluster.run_command("backup", ROOT / "backup")
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    own_files = read_cluster_files(cluster)
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    if IS_CONTROL:
        owner.run_shell("cdg sync")
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("append_message", role="tool", text=MESSAGES[intention])
        replica.call_method("create_file", path="report.txt", text="passed\n")
        replica.call_method("sync")
    output = owner.run_shell("cdg sync").stdout
    name, report = owner.read_json("cdg status")["thread"], {"report.txt": "passed\n"}
    files = [read_cluster_files(cluster, thread) for thread in (name, THREAD)]
    expected = [own_files | report] * 2 if IS_CONTROL else [own_files, report]
    return (expected, not IS_CONTROL), (files, f"so this one is {name}" in output)


run_comparison(compute_results, sys.argv[1])
