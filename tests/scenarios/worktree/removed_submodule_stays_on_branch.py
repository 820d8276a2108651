"""The files of a submodule that is removed in two steps must leave the branch, or be listed.

The argument selects the steps. --control omits the sync between them.
"""

# /// cases
# deinit = { duration_s = 2 }
# cached = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, create_repository, start_cluster
from support.holds import read_branch_file

REMOVAL_COMMANDS = {
    "deinit": ("git submodule --quiet deinit library", "git rm -q library"),
    "cached": ("git rm -q --cached library", "rm -rf library"),
}


def check_behavior():
    start_cluster()
    create_repository("library")
    checkout = create_repository("checkout")
    first_command, second_command = REMOVAL_COMMANDS[sys.argv[1]]
    checkout.run_shell(
        "git -c protocol.file.allow=always submodule add -q ../library; git commit -qm library; "
        f"cdg init --thread {THREAD}; {first_command}; {'true' if IS_CONTROL else 'cdg sync'}; "
        f"{second_command}; git commit -qm remove; cdg sync"
    )
    is_on_branch = read_branch_file(checkout, "library/app.py") is not None
    is_in_status = "library" in checkout.run_cdg("status").stdout
    return (
        not is_on_branch or is_in_status,
        "a branch without library/app.py, or a status that names library",
        f"on_branch={is_on_branch} in_status={is_in_status}",
    )


run_check(check_behavior)
