"""A fork ignores what its repository's `core.excludesFile` ignores, also if that path is relative.

The control sets the absolute path of the same file.

git_directory: the file of rules is in .git, and not in the root.
"""

# /// cases
# default = { duration_s = 3, failure = 'got ..main.: False, .fork.: True' }
# git_directory = { duration_s = 3, failure = 'got ..main.: False, .fork.: True' }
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

RULES_PATH = ".git/local-ignore" if "git_directory" in sys.argv else ".gitignore_local"


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout")
    checkout.write_file(RULES_PATH, "credentials.json\n.gitignore_local\n")
    path = checkout.root / RULES_PATH if IS_CONTROL else RULES_PATH
    checkout.run_shell(f"git config core.excludesFile {path}; cdg init --thread {THREAD}")
    checkout.write_file("credentials.json", f"{SECRET}\n")
    checkout.run_shell("git check-ignore credentials.json; cdg sync")
    fork = create_fork(checkout, "fork")
    fork.run_shell("cp ../checkout/credentials.json .; cdg sync")
    return {"main": False, "fork": False}, {
        branch: "credentials.json" in read_cluster_files(cluster, branch=branch)
        for branch in ("main", "fork")
    }


run_comparison(compute_results)
