"""An edit that no scan saw on the disk, but that git still has, reaches the thread.

The edit is `staged` and then overwritten, is only in the index of a stash (`staged_stash`), is in a
stash that is `dropped`, or is stashed with a `redacted` file that nobody has edited. An `untracked`
file in a stash may be private, so it is enough that `cdg status` names it. --control scans after
the edit.
"""

# /// cases
# dropped = { duration_s = 2 }
# redacted = { duration_s = 2 }
# staged = { duration_s = 2 }
# staged_stash = { duration_s = 2 }
# untracked = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

SECRET = "hunter2-hunter2"
# The commands that remove the edit from the disk.
REMOVALS = {
    "dropped": "git stash -q; git stash drop -q",
    "redacted": "git stash -q",
    "staged": "git add app.py; sed -i /marker/d app.py",
    "staged_stash": "git add app.py; sed -i s/marker/later/ app.py; git stash -q",
    "untracked": "git stash -qu",
}


def compute_results(variant):
    checkout = create_repository("checkout")
    checkout.run_shell(f"echo 'key = {SECRET}' > config; git add config; git commit -qm config")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if variant == "redacted":
        checkout.run_shell(f"cdg redact --text {SECRET} --thread-only; cdg status")
    path = "notes.txt" if variant == "untracked" else "app.py"
    scan = "cdg status" if IS_CONTROL else "true"
    checkout.run_shell(f"echo marker >> {path}; {scan}; {REMOVALS[variant]}")
    is_listed = "notes.txt" in checkout.run_shell("cdg status").stdout
    log = "cdg log --all --oneline | cut -d ' ' -f 1 | xargs -n 1 cdg show"
    return True, is_listed or "+marker" in checkout.run_shell(log).stdout


run_comparison(compute_results, sys.argv[1])
