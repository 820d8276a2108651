"""A guest's move must keep the owner's tracked file that a rule matches, if its directory
remains.

`glob`: `mv lib/* pkg`. `recreate`: the directory is created again. --control removes it.
"""

# /// cases
# glob = { duration_s = 3 }
# recreate = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({"lib/rates.csv": "7\n", "lib/tax.py": "RATE = 7\n"})
    owner.write_file(".gitignore", "*.csv\n")
    sync_directories(owner, guest)
    command = "mkdir pkg; mv lib/* pkg" if "glob" in sys.argv else "mv lib pkg; mkdir lib"
    guest.run_shell_call(command + "; rmdir lib" * IS_CONTROL)
    sync_directories(guest, owner)
    return "./pkg/rates.csv\n", owner.run_shell("find . -name rates.csv").stdout


run_comparison(compute_results)
