"""`cdg status` must not say "all acknowledged" while the next `cdg sync` in that directory has
edits to upload.

A fork has an edit that no command has scanned. --control runs `cdg status` in the fork first.
"""

import time

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    read_cluster_files,
    start_cluster,
)


def compute_results():
    cluster = start_cluster()
    checkout, fork = create_repository("checkout"), Directory("fork")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg fork ../fork; cdg sync")
    fork.write_file("discount.py", "RATE = 5\n")
    time.sleep(1)
    if IS_CONTROL:
        fork.run_shell("cdg status")
    is_reported_as_uploaded = "all acknowledged" in checkout.run_shell("cdg status").stdout
    is_uploaded = "discount.py" in read_cluster_files(cluster, branch="fork")
    checkout.run_shell("cdg sync")
    assert "discount.py" in read_cluster_files(cluster, branch="fork"), (
        "`cdg sync` did not upload the edit of the fork"
    )
    return f"all acknowledged: {is_uploaded}", f"all acknowledged: {is_reported_as_uploaded}"


run_comparison(compute_results)
