"""A guest's `git switch` must not change the owner's files, however long it runs.

A smudge filter delays the last file of the checkout by 36 s, as the download of an LFS object does.
Both checkouts run `cdg watch`. With --control, the delay is 5 s.
"""

# /// cases
# default = { duration_s = 50, failure = 'got .* D billing.py' }
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts

DELAY_S = 5 if IS_CONTROL else 36


def compute_results():
    owner, guest = create_shared_checkouts({"billing.py": "total = 1\n"})
    guest.run_shell(
        "git worktree add -qb other ../other; cd ../other; "
        "sed -i 's/compute(9)/other(9)/' app.py; git rm -q billing.py; echo 'new = 1' > new.py; "
        "echo weights > weights.bin; git add -A; git commit -qm other; cd -; "
        "git worktree remove ../other; "
        "echo 'weights.bin filter=download' >> .git/info/attributes; "
        f"git config filter.download.smudge 'sleep {DELAY_S}; cat'; "
        "git config filter.download.clean cat; cdg sync"
    )
    owner.start_watcher()
    guest.start_watcher()
    guest.run_shell("git switch -q other")
    time.sleep(3)
    guest.run_shell("cdg sync")
    owner.run_shell("cdg sync")
    return [], owner.run_shell("git status --short").stdout.splitlines()


run_comparison(compute_results)
