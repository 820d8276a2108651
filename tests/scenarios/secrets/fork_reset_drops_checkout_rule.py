"""A fork's reset of one rule must keep a later rule that its checkout still has.

--control omits the unrelated new file before the reset.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_fork,
    create_repository,
    read_cluster_files,
    start_cluster,
)


def compute_results():
    cluster, owner = start_cluster(), create_repository("owner", {".gitignore": "*.csv\n"})
    owner.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(owner, "fork")
    owner.run_shell("echo keys.txt >> .gitignore")
    if not IS_CONTROL:
        fork.run_write_call("new.py", "pass\n")
    fork.run_shell(
        f"sed -i /csv/d .gitignore; cdg add --reset-ignore-rules; "
        f"echo {SECRET} > keys.txt; cdg sync"
    )
    return [], [
        path for path, text in read_cluster_files(cluster, branch="fork").items() if SECRET in text
    ]


run_comparison(compute_results)
