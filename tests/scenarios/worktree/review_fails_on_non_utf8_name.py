"""`cdg review` must review the other files of a commit that adds a name in Latin-1.

--control encodes that name in UTF-8.
"""

# /// cases
# default = { duration_s = 5 }
# ///

import os

from support.case import IS_CONTROL, run_check
from support.directories import create_old_repository, start_cluster
from support.searches import sync_and_wait_for_index


def check_behavior():
    start_cluster()
    checkout = create_old_repository("shop")
    checkout.run_shell("cdg init --thread shop/task")
    checkout.run_prompt("Raise the rate", lambda: checkout.run_edit_call("app.py", "(3)", "(300)"))
    name = os.fsdecode("menü.txt".encode("utf-8" if IS_CONTROL else "latin-1"))
    checkout.write_file(name, "A fixture of the upload test.\n")
    checkout.run_shell("git add -A; git commit -qm work")
    sync_and_wait_for_index(checkout)
    result = checkout.run_cdg("review", "HEAD~1..HEAD", check=False)
    return (
        result.returncode == 0 and "Raise the rate" in result.stdout,
        "a review with the prompt of app.py",
        f"status {result.returncode}, output {result.stdout + result.stderr!r}",
    )


run_check(check_behavior)
