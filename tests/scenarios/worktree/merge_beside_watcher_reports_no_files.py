"""`cdg merge` must report the file that it has changed on disk, also while a watcher runs.

The result depends on a race, so the case merges `MERGE_COUNT` forks. --control runs no watcher.
"""

# /// cases
# default = { duration_s = 10, failure = 'got \[.*\[\]', intermittent = true }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_repository, start_cluster

MERGE_COUNT = 8


def compute_results():
    start_cluster()
    owner = create_repository("owner")
    owner.run_shell("cdg init --thread shop/task")
    if not IS_CONTROL:
        owner.start_watcher()
    updated_paths = []
    for index in range(MERGE_COUNT):
        fork = create_fork(owner, f"fork-{index}")
        fork.run_edit_call("app.py", f"value_{index + 1} =", f"renamed_{index} =")
        time.sleep(0.5)
        result = owner.run_json("merge", f"fork-{index}")
        assert f"renamed_{index} =" in owner.read_file("app.py"), "app.py lacks the merged edit"
        updated_paths.append(result["checkout"]["updated_paths"])
    return [["app.py"]] * MERGE_COUNT, updated_paths


run_comparison(compute_results)
