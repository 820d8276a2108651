"""A guest's committed `git revert -n` must not change the owner's file, also after `git gc`.

The argument is the commit's message. --control omits `git gc`.
"""

# /// cases
# revert = { duration_s = 3 }
# work = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results(message):
    owner, guest = create_shared_checkouts()
    for number in [3, 23]:
        owner.replace_text("app.py", f"compute({number})", f"owner({number})")
        sync_directories(owner, guest)
        guest.run_shell("git commit -qam snapshot; cdg sync")
    guest.run_shell(f"git revert -n HEAD~; git commit -qm {message}")
    if not IS_CONTROL:
        guest.run_shell("git gc -q")
    sync_directories(guest, owner)
    return 2, owner.read_file("app.py").count("owner")


run_comparison(compute_results, sys.argv[1])
