"""A stale save must not delete a merged line from the branch in the next thread either.

Its twin is `replaced_line_taken_for_stale_save next_thread`.
With `committed`, git has the line before that thread starts. --control stays in the thread.
"""

# /// cases
# default = { duration_s = 2 }
# committed = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_fork, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").replace_text("app.py", "value_25 ", "merged_line\nvalue_25 ")
    checkout.run_shell("cdg merge fork")
    if "committed" in sys.argv:
        checkout.run_shell("git commit -qam work")
    if not IS_CONTROL:
        checkout.run_shell("cdg init --thread shop/next")
    checkout.write_file("app.py", "typed = 1\n" + SOURCE_TEXT)
    return True, "merged_line" in checkout.run_shell("cdg show HEAD:app.py").stdout


run_comparison(compute_results)
