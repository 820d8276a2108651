"""A stale save must not delete a merged line from the branch after the earlier thread is pruned.

A fork is merged and removed, and the next thread starts. `cdg sync --prune` deletes the local copy
of the earlier thread. An editor then saves its buffer from before the merge. --control omits
`--prune`.
"""

# /// cases
# default = { duration_s = 3, failure = 'got False$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SOURCE_TEXT,
    THREAD,
    create_fork,
    create_repository,
    start_cluster,
)
from support.holds import read_branch_file


def compute_results():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").run_edit_call("app.py", "value_25 ", "merged_line\nvalue_25 ")
    checkout.run_shell("cdg merge fork; rm -rf ../fork; cdg init --thread shop/next; cdg sync")
    print(checkout.run_shell("cdg sync" + ("" if IS_CONTROL else " --prune")).stdout)
    checkout.write_file("app.py", "typed = 1\n" + SOURCE_TEXT)
    print(checkout.run_shell("cdg sync").stdout)
    return True, "merged_line" in read_branch_file(checkout, "app.py")


run_comparison(compute_results)
