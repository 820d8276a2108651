"""`cdg merge NAME` must bring a fork's pending edits, or warn.

After `mv` of a fork and an edit in it, `cdg merge NAME` prints "Merged", exits 0 and omits the
edit, with no warning that the directory is missing. --control omits the move.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "refactor")
    fork.replace_text("app.py", "compute(3)", "refactored(3)")
    if not IS_CONTROL:
        owner.run_shell("mv ../refactor ../moved")
    result = owner.run_shell("cdg merge refactor", check=False)
    return True, bool(result.stderr) or "refactored" in owner.read_file("app.py")


run_comparison(compute_results)
