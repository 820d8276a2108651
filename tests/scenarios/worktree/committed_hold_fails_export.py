"""`cdg export git` must not fail because of a hold whose text git has committed.

The export keeps the committed text while the file has an open hold, and adds the branch's later
edits. --control accepts the first hold before the later steps.
"""

# /// cases
# open = { duration_s = 1 }
# superseded = { duration_s = 1 }
# accepted = { duration_s = 1 }
# dropped = { duration_s = 1 }
# exported_twice = { duration_s = 1 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_repository
from support.holds import accept_holds

RAISE = "sed -i s/high/higher/ app.py; cdg status"
# The steps after the commit, and the exported value.
CASES = {
    "open": ("true", "high"),
    "superseded": (RAISE, "high"),
    "accepted": (f"{RAISE}; cdg resolve app.py", "higher"),
    "dropped": ("cdg resolve app.py --source HEAD", "low"),
    "exported_twice": ("cdg export git --branch exported", "high"),
}


def compute_results(variant):
    steps, value = CASES["open" if IS_CONTROL else variant]
    checkout = create_repository("checkout")
    checkout.run_shell("cdg init --thread shop/task")
    create_fork(checkout, "fork").run_shell("echo 'limit = low' >> app.py")
    checkout.run_shell("cdg merge fork")
    checkout.replace_text("app.py", "limit = low", "limit = high")
    checkout.run_shell("cdg status; git commit -qam 'Raise the limit'")
    if IS_CONTROL:
        accept_holds(checkout)
    checkout.run_shell(f"{steps}; sed -i '1i later = 1' app.py; cdg export git --branch exported")
    lines = checkout.run_shell("git show exported:app.py").stdout.splitlines()
    return ["later = 1", f"limit = {value}"], [lines[0], lines[-1]]


run_comparison(compute_results, sys.argv[1])
