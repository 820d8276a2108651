"""`cdg export git` must export the deletion of a line that the user has committed.

The user commits the second of two hunks with `git add -p`, and then deletes that line.
--control commits both hunks.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.replace_text("app.py", "compute(3)", "correct(3)")
    owner.replace_text("app.py", "value_25 =", "DEBUG = True\nvalue_25 =")
    owner.run_shell("cdg status")
    owner.run_shell("git add -p", input_text="y\ny\n" if IS_CONTROL else "n\ny\n")
    owner.run_shell("git commit -qm partial; cdg status")
    owner.replace_text("app.py", "DEBUG = True\n", "")
    owner.run_shell("cdg export git -b review")
    return 0, owner.run_shell("git show review:app.py").stdout.count("DEBUG")


run_comparison(compute_results)
