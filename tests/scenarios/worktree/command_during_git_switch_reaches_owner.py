"""A hook or command during a guest's `git switch` must not change the owner's files.

No watcher runs, and the guest has committed since its last scan. A smudge filter blocks the last
file of the checkout until the hook and `cdg sync` have run. With --control, they run afterwards.
"""

# /// cases
# default = { duration_s = 8 }
# ///

import subprocess

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({"billing.py": "total = 1\n"})
    guest.run_shell(
        "git worktree add -qb other ../other; cd ../other; "
        "sed -i 's/compute(9)/other(9)/' app.py; git rm -q billing.py; echo 'new = 1' > new.py; "
        "echo weights > weights.bin; git add -A; git commit -qm other; cd -; "
        "git worktree remove ../other; "
        "echo 'weights.bin filter=download' >> .git/info/attributes; "
        f"git config filter.download.smudge 'touch {ROOT}/started; "
        f"until test -e {ROOT}/released; do sleep 0.1; done; cat'; "
        "git config filter.download.clean cat; cdg sync; git commit -q --allow-empty -m empty"
    )
    git = subprocess.Popen(["git", "switch", "-q", "other"], cwd=guest.root)
    assert wait_until((ROOT / "started").exists), "git has not run the filter"
    if not IS_CONTROL:
        guest.send_hook("UserPromptSubmit", prompt="Explain the code")
        sync_directories(guest, owner)
    (ROOT / "released").touch()
    assert git.wait(60) == 0, "the checkout has failed"
    sync_directories(guest, owner)
    return [], owner.run_shell("git status --short").stdout.splitlines()


run_comparison(compute_results)
