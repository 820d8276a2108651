"""A new file must be recorded or, if it may be a private one, listed until `cdg add`.

`directory`: its directory was once ignored. `name`: an older untracked file is removed before the
same scan. `rewritten`: that file is moved and rewritten instead, which leaves the same evidence.
--control omits the trigger.
"""

# /// cases
# directory = { duration_s = 2 }
# name = { duration_s = 2 }
# rewritten = { duration_s = 2 }
# ///

import sys

from support.admission import assert_listed_until_added
from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster

INIT = f"cdg init --thread {THREAD}"
OLDER_FILE = f"mkdir old new; echo first > old/main.py; {INIT}"
SAVE = "echo second > new/saved; mv new/saved new/main.py"
# The commands before the trigger, the trigger, the commands after it, and the path to compare.
CASES = {
    "name": (OLDER_FILE, "rm old/main.py", SAVE, "new/main.py"),
    "rewritten": (OLDER_FILE, "mv old/main.py new", SAVE, "new/main.py"),
    "directory": (
        "mkdir lib; echo first > lib/first",
        "echo lib/ > .git/info/exclude",
        f"{INIT}; : > .git/info/exclude; touch other; cdg status; git add -A; echo new > lib/new",
        "lib/new",
    ),
}


def compute_results():
    before, trigger, after, path = CASES[sys.argv[1]]
    cluster, checkout = start_cluster(), create_repository("checkout")
    checkout.run_shell(f"{before}; {'true' if IS_CONTROL else trigger}; {after}; cdg sync")
    if sys.argv[1] != "directory" and not IS_CONTROL:
        assert_listed_until_added(cluster, checkout, [path])
    return checkout.read_file(path), read_cluster_files(cluster).get(path)


run_comparison(compute_results)
