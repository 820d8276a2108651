"""Replacing a merged line by an unrelated one must be recorded as it was saved.

--control copies the line instead of merging it.
With `next_thread`, a new thread starts before the save.
"""

# /// cases
# default = { duration_s = 1, failure = 'got True' }
# next_thread = { duration_s = 3, failure = 'got True' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").replace_text("app.py", "value_25 ", "merged_line\nvalue_25 ")
    checkout.run_shell("cp ../fork/app.py .; cdg status" if IS_CONTROL else "cdg merge fork")
    if "next_thread" in sys.argv:
        checkout.run_shell("cdg init --thread shop/next")
    checkout.replace_text("app.py", "merged_line", "limit = 5")
    return False, "merged_line" in checkout.run_shell("cdg show HEAD:app.py").stdout


run_comparison(compute_results)
