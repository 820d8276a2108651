"""A submodule's private text must stay unrecorded when the submodule leaves the checkout's index.

Git leaves the submodule's files and repository in place when a commit without it is checked out.
The argument selects what protects the text. --control checks out a commit that has the submodule.
"""

# /// cases
# hidden = { duration_s = 2 }
# filtered = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_repository,
    read_cluster_files,
    start_cluster,
)

PROTECTION_COMMANDS = {
    "hidden": "git update-index --skip-worktree settings",
    "filtered": "git config filter.cipher.clean 'tr A-Za-z N-ZA-Mn-za-m'; "
    "git config filter.cipher.smudge 'tr A-Za-z N-ZA-Mn-za-m'; "
    "echo 'settings filter=cipher' > .gitattributes; git add .gitattributes",
}


def compute_results(protection):
    cluster = start_cluster()
    create_repository("library", {"settings": "8080\n"})
    checkout = create_repository("checkout")
    checkout.run_shell(
        "git -c protocol.file.allow=always submodule add -q ../library; git commit -qm library; "
        f"(cd library; {PROTECTION_COMMANDS[protection]}); cdg init --thread {THREAD}"
    )
    revision = "HEAD" if IS_CONTROL else "HEAD~1"
    checkout.run_shell(
        f"git checkout -q -b older {revision}; cdg sync; "
        f"echo {SECRET} >> library/settings; echo public >> app.py; cdg sync"
    )
    files = read_cluster_files(cluster, branch=checkout.run_json("status")["branch"])
    assert files["app.py"].endswith("public\n"), files
    return [], [path for path, text in files.items() if SECRET in text]


run_comparison(compute_results, sys.argv[1])
