"""An engineer who works alone gets no hold for stashing the changes of a merged fork.

With --control, the engineer makes the edit in the checkout.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_repository


def compute_results():
    checkout = create_repository("checkout", {"list.txt": "first\n"})
    checkout.run_shell("cdg init --thread shop/stash; cdg fork ../fork")
    directory = "." if IS_CONTROL else "../fork"
    checkout.run_shell(f"echo second >> {directory}/list.txt; cdg merge fork; git stash -q")
    return [], [hold["paths"] for hold in checkout.read_json("cdg status")["holds"]]


run_comparison(compute_results)
