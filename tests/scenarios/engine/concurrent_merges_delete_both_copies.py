"""Two replicas merge each other's branch at once. Both branches added the same two lines, and no
copy of the first remains.

Each step runs in a new process, as a command does. Actor IDs are random, so the script repeats
the steps in several threads. With --control, the second replica syncs the first merge before it
merges.
"""

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster

THREAD_COUNT = 30
BASE_TEXT, FIRST_LINE, SECOND_LINE = "import os\n\nmain()\n", "import re\n", "import sys\n"
EXPECTED_TEXT = "import os\nimport re\nimport sys\n\nmain()\n"


def merge_concurrently(cluster, index):
    def run_requests(store, *requests):
        with cluster.open_replica(f"project/thread-{index}", f"{store}-{index}") as replica:
            return [replica.call_method(method, **parameters) for method, parameters in requests]

    def build_insertion(branch, offset, text):
        return "edit_file", {"branch": branch, "path": "a.py", "splices": [[offset, 0, text]]}

    sync = "sync", {}
    run_requests(
        "first",
        ("create_file", {"path": "a.py", "text": BASE_TEXT}),
        ("create_branch", {"branch": "fork"}),
        sync,
    )
    run_requests("first", build_insertion("main", 10, FIRST_LINE))
    run_requests("second", sync, build_insertion("fork", 10, FIRST_LINE), sync)
    run_requests("first", build_insertion("main", 20, SECOND_LINE), sync)
    run_requests("second", build_insertion("fork", 20, SECOND_LINE), sync)
    # The store "first" lacks the last edit of the fork.
    run_requests(
        "first", ("merge_branch", {"branch": "fork", "into": "main"}), *[sync] * IS_CONTROL
    )
    run_requests(
        "second", *[sync] * IS_CONTROL, ("merge_branch", {"branch": "main", "into": "fork"}), sync
    )
    results = run_requests(
        "first",
        sync,
        ("merge_branch", {"branch": "fork", "into": "main"}),
        ("read_file", {"path": "a.py"}),
        ("list_conflicts", {}),
    )
    return results[2]["text"], len(results[3]["conflicts"])


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=1)
    results = [merge_concurrently(cluster, index) for index in range(THREAD_COUNT)]
    for result in sorted(set(results)):
        print(f"{results.count(result)} threads: text {result[0]!r}, {result[1]} conflicts")
    loss_count = sum(FIRST_LINE not in text or SECOND_LINE not in text for text, _ in results)
    return (
        loss_count == 0,
        f"{EXPECTED_TEXT!r} in {THREAD_COUNT} threads",
        f"{loss_count} threads without any copy of a line",
    )


run_check(check_behavior)
