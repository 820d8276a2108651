"""The owner may remove its own uncommitted file without a hold once its only guest has left.

The guest starts another thread, or with `switched` follows another branch. With `returned` it then
comes back, and the removal is held again. A `deleted` guest is a twin of an `offline` one: both get
a hold, which one command accepts. --control never has a guest.
"""

# /// cases
# default = { duration_s = 2 }
# switched = { duration_s = 2 }
# returned = { duration_s = 2 }
# deleted = { duration_s = 2 }
# offline = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository, start_cluster
from support.holds import list_held_paths, read_branch_file

# The guest's command, and whether it still counts as a follower.
CASES = {
    "switched": ("cdg switch side; cdg sync", False),
    "returned": ("cdg switch side; cdg sync; cdg switch main; cdg sync", True),
    "deleted": ("rm -r $PWD", True),
    "offline": ("true", True),
}


def compute_results():
    default_case = ("cdg init --thread shop/other; cdg sync", False)
    command, is_follower = next((CASES[name] for name in sys.argv if name in CASES), default_case)
    start_cluster()
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg fork ../side; cdg sync")
    if not IS_CONTROL:
        guest = clone_repository(owner, "guest")
        guest.run_shell(f"cdg clone {THREAD} .; {command}")
    owner.run_shell("echo 'draft = 1' > draft.py; cdg sync; rm draft.py")
    held_paths = list_held_paths(owner)
    if held_paths:
        owner.run_cdg("resolve", "draft.py")
    expected_paths = ["draft.py"] if is_follower and not IS_CONTROL else []
    return (expected_paths, None), (held_paths, read_branch_file(owner, "draft.py"))


run_comparison(compute_results)
