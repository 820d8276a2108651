"""A submodule that `submodule.NAME.ignore` keeps out of a thread must stay out of it.

older_commit: the setting is in .gitmodules, and git checks out the commit before it.
fork: the setting follows the import, and a later fork edits the submodule.
--control checks out a commit with the setting, or makes the setting before the import.
"""

# /// cases
# older_commit = { duration_s = 2 }
# fork = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_fork,
    create_repository,
    read_cluster_files,
    start_cluster,
)


def check_out_older_commit(checkout):
    checkout.run_shell(
        "git config -f .gitmodules submodule.library.ignore dirty; git commit -qam ignore; "
        f"echo {SECRET} >> library/app.py; cdg init --thread {THREAD}; "
        f"git checkout -q -b older {'HEAD' if IS_CONTROL else 'HEAD~1'}"
    )
    return checkout


def edit_in_fork(checkout):
    commands = [f"cdg init --thread {THREAD}", "git config submodule.library.ignore dirty"]
    checkout.run_shell("; ".join(reversed(commands) if IS_CONTROL else commands))
    fork = create_fork(checkout, "fork")
    fork.run_shell(f"[ ! -d library ] || echo {SECRET} >> library/app.py")
    return fork


def compute_results(run_trigger):
    cluster = start_cluster()
    create_repository("library")
    checkout = create_repository("checkout")
    checkout.run_shell(
        "git -c protocol.file.allow=always submodule add -q ../library; git commit -qm library"
    )
    directory = run_trigger(checkout)
    directory.run_shell("echo public >> app.py; cdg sync")
    files = read_cluster_files(cluster, branch=directory.run_json("status")["branch"])
    assert files["app.py"].endswith("public\n"), files
    return [], [path for path, text in files.items() if SECRET in text]


run_comparison(
    compute_results, {"older_commit": check_out_older_commit, "fork": edit_in_fork}[sys.argv[1]]
)
