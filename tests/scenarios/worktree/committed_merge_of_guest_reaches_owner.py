"""A guest's git merge that is committed before a scan must not change the owner's files.

`squash`: a person's `git merge --squash` inserts a line. `removal`: an agent's `git cherry-pick -n`
removes a committed file. --control scans before the commit.
"""

# /// cases
# removal = { duration_s = 3 }
# squash = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)


def compute_results(variant):
    start_cluster()
    owner = create_repository("owner", {"notes.txt": "notes\n"})
    owner.run_shell(
        "git switch -qc squash; sed -i '9a side = 1' app.py; git commit -qam side; git switch -q -;"
        "git switch -qc removal; git rm -q notes.txt; git commit -qm removal; git switch -q -;"
        "echo 'later = 1' >> app.py; git commit -qam later"
    )
    guest = clone_repository(owner, "guest")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .")
    expected_files = owner.run_shell("grep '' *").stdout
    commit = "cdg status; " * IS_CONTROL + "git commit -qm work"
    if variant == "squash":
        guest.run_shell(f"git merge -q --squash origin/squash; {commit}")
    else:
        guest.run_shell_call(f"git cherry-pick -n origin/removal; {commit}")
    sync_directories(guest, owner)
    return True, owner.run_shell("grep '' *").stdout == expected_files


run_comparison(compute_results, sys.argv[1])
