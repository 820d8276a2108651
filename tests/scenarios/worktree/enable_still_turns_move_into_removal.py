"""A move of a recorded file must not reach a teammate as only a removal.

The owner moves and edits a file, and then runs `cdg disable` and `cdg enable`.
--control omits both.
"""

# /// cases
# append = { duration_s = 4 }
# binary = { duration_s = 4 }
# chain = { duration_s = 4 }
# identifier = { duration_s = 4 }
# stub = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

COMMANDS = {
    "append": "mv app.py main.py; seq -f 'call_function(%g)' 60 >> main.py",
    "identifier": "mv app.py main.py; sed -i s/compute/calculate/ main.py",
    "binary": "mv data.db shop.db; printf row >> shop.db",
    "stub": "mv app.py main.py; echo 'from main import *' > app.py",
    "empty": "mv empty.py other.py",
    "crlf": "mv app.py main.py; sed -i 's/$/\\r/' main.py",
    "chain": "mv app.py main.py; mv data.db app.py",
    "symlink": "mv link link2",
}


def compute_results(variant):
    owner, guest = create_shared_checkouts({"data.db": b"\xff\0" * 500, "empty.py": ""})
    owner.run_shell("ln -s empty.py link; cdg sync; sleep 1")
    owner.run_shell(COMMANDS[variant])
    if not IS_CONTROL:
        owner.run_shell("sleep 1; cdg disable; cdg enable --project shop")
    sync_directories(owner, guest)
    return [checkout.run_shell("ls").stdout.split() for checkout in (owner, guest)]


run_comparison(compute_results, sys.argv[1])
