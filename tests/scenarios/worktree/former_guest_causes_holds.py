"""The owner may remove its own uncommitted file without a hold once its only guest has gone.

The guest starts another thread. --control never has a guest.
"""

# /// cases
# default = { duration_s = 2, failure = 'got .*draft.py' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository, start_cluster
from support.holds import list_held_paths


def compute_results():
    start_cluster()
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    if not IS_CONTROL:
        guest = clone_repository(owner, "guest")
        guest.run_shell(f"cdg clone {THREAD} .; cdg init --thread shop/other; cdg sync")
    owner.run_shell("echo 'draft = 1' > draft.py; cdg sync; rm draft.py")
    return [], list_held_paths(owner)


run_comparison(compute_results)
