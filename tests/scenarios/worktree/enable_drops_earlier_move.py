"""A move that precedes `cdg disable` must not reach a teammate as only a removal.

While recording is disabled, `directory` creates an ignored cache beside the moved file, and
`stub` appends one line to the file. --control omits that.
"""

# /// cases
# directory = { duration_s = 3 }
# stub = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {
    "directory": (
        "mkdir shop; mv app.py shop; sed -i s/compute/calculate/ shop/app.py",
        "mkdir shop/__pycache__",
    ),
    "stub": ("mv app.py main.py; echo 'from main import *' > app.py", "echo 'x = 1' >> main.py"),
}


def compute_results(move_command, later_command):
    owner, guest = create_shared_checkouts({".gitignore": "__pycache__\n"})
    owner.run_shell(f"{move_command}; sleep 0.1; cdg disable; sleep 0.1")
    if not IS_CONTROL:
        owner.run_shell(later_command)
    owner.run_shell("cdg enable --project shop")
    sync_directories(owner, guest)
    return [
        sorted(path.name for path in checkout.root.rglob("*.py")) for checkout in (owner, guest)
    ]


run_comparison(compute_results, *COMMANDS[sys.argv[1]])
