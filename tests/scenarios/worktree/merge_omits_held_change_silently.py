"""`cdg merge` must name each held change of the source branch, because the merge lacks it.

--control accepts the hold in the fork first, so that the merge has the change.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_fork, create_repository
from support.holds import accept_holds


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell("cdg init --thread shop/task")
    fork = create_fork(checkout, "fork")
    checkout.run_shell("echo 'limit = low' >> app.py")
    fork.run_shell("cdg merge main")
    fork.replace_text("app.py", "limit = low", "limit = high")
    if IS_CONTROL:
        accept_holds(fork)
    result = checkout.run_shell("cdg merge fork --json")
    is_named = "held change of app.py" in result.stderr
    is_merged = "limit = high" in checkout.read_file("app.py")
    return (not IS_CONTROL, IS_CONTROL), (is_named, is_merged)


run_comparison(compute_results)
