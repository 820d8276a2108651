"""A fork must not record a copy of an untracked file that predates the thread.

The file is outside the checkout while the fork is created. --control leaves it in place.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_fork, create_repository


def compute_results():
    parent = create_repository("parent")
    parent.write_file("credentials.json", SECRET + "\n")
    parent.run_shell(f"cdg init --thread {THREAD}")
    if not IS_CONTROL:
        parent.run_shell("mv credentials.json ..")
    fork = create_fork(parent, "fork")
    if not IS_CONTROL:
        parent.run_shell("mv ../credentials.json .")
    parent.run_shell("cp credentials.json ../fork")
    return [False, False], [
        SECRET in directory.run_shell("cdg show HEAD:credentials.json", check=False).stdout
        for directory in (parent, fork)
    ]


run_comparison(compute_results)
