"""`Edit` calls that resolve a block of `cdg merge --markers` in steps must reach the branch.

One call corrects the first side, one removes the opening marker, and one removes the rest of the
block. With --control, the first call is omitted.
"""

# /// cases
# default = { duration_s = 2, failure = 'got .\[.app.py.\]' }
# ///

import re

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository
from support.holds import list_held_paths, read_branch_file


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").run_edit_call("app.py", "compute(9)", "compute(111)")
    checkout.run_edit_call("app.py", "compute(9)", "compute(222)")
    checkout.run_shell("cdg merge fork --markers", check=False)
    pattern = r"(<<<<<<<.*\n)(.*\n)(=======\n.*\n>>>>>>>.*\n)"
    marker, first_side, rest = re.search(pattern, checkout.read_file("app.py")).groups()
    checkout.send_hook("UserPromptSubmit", prompt="Resolve the conflict")
    if not IS_CONTROL:
        checkout.run_edit_call("app.py", first_side, "value_9 = compute(333)\n")
    checkout.run_edit_call("app.py", marker, "")
    checkout.run_edit_call("app.py", rest, "")
    checkout.send_hook("Stop")
    return ([], checkout.read_file("app.py").splitlines()[8]), (
        list_held_paths(checkout),
        read_branch_file(checkout, "app.py").splitlines()[8],
    )


run_comparison(compute_results)
