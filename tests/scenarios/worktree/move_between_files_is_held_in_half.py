"""Dropping the hold of a move leaves the moved line once.

--control moves the line within its file.
"""

# /// cases
# default = { duration_s = 1, failure = 'got 2$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository

LINE = "merged_total = sum(prices)\n"


def compute_results():
    checkout = create_repository("checkout", {"other.py": "other = 1\n"})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").replace_text("app.py", "value_5 ", f"{LINE}value_5 ")
    checkout.run_shell("cdg merge fork")
    target_path = "app.py" if IS_CONTROL else "other.py"
    checkout.replace_text("app.py", LINE, "")
    checkout.write_file(target_path, checkout.read_file(target_path) + LINE)
    checkout.run_shell("cdg resolve app.py --source HEAD")
    return 1, checkout.run_shell("cat *.py").stdout.count(LINE)


run_comparison(compute_results)
