"""A rename of a recorded file must not reach a teammate as only a removal.

The owner renames a file before `cdg disable` (`before`) or after it (`during`). `cdg enable` makes
the new path count as older than the thread, so the sync deletes the file in the guest's checkout.
--control omits both commands.
"""

# /// cases
# before = { duration_s = 5 }
# during = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results(variant):
    owner, guest = create_shared_checkouts()
    commands = [] if IS_CONTROL else ["cdg disable", "cdg enable --project shop"]
    commands.insert(variant == "during", "mv app.py main.py; echo 'run()' >> main.py")
    owner.run_shell("; ".join(commands))
    sync_directories(owner, guest)
    return ["main.py"], guest.run_shell("ls").stdout.split()


run_comparison(compute_results, sys.argv[1])
