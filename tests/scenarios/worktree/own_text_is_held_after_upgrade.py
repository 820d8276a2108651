"""An edit of text that the same directory wrote under release 0.3.1 is not held after the upgrade.

With `merged`, that release has also merged a change of another file.
--control runs the current release throughout.
"""

# /// cases
# default = { duration_s = 1, needs = ["0.3.1"] }
# merged = { duration_s = 1, needs = ["0.3.1"], failure = 'got .*app.py' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository
from support.holds import list_held_paths
from support.releases import select_release


def compute_results():
    select_release("current" if IS_CONTROL else "0.3.1")
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}; echo 'limit = low' >> app.py; cdg status")
    if "merged" in sys.argv:
        create_fork(checkout, "fork").write_file("other.py", "merged = 1\n")
        checkout.run_shell("cdg merge fork")
    select_release("current")
    checkout.replace_text("app.py", "limit = low", "limit = high")
    return [], list_held_paths(checkout)


run_comparison(compute_results)
