"""A git command that restores a received edit undoes none, so it must not be held.

By default, an engineer who works alone merges a fork twice, and commits each result. A rebase stops
at a conflict in the first commit, a scan runs, and the rebase is aborted. With `stash`, a guest
stashes the owner's edit, merges a git branch and pops the stash, with a scan after each step. With
--control, the directory that runs git has made the edits itself.
"""

# /// cases
# default = { duration_s = 2, failure = 'got \(\[.app.py.\], .value_19 = compute\(19\)' }
# stash = { duration_s = 3, failure = 'got \(\[.app.py.\], .value_19 = compute\(19\)' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    create_fork,
    create_repository,
    create_shared_checkouts,
    sync_directories,
)
from support.holds import list_held_paths, read_branch_file

UPSTREAM_COMMAND = (
    "git worktree add -qb upstream ../upstream; cd ../upstream; "
    "sed -i 's/compute(9)/upstream(9)/' app.py; git commit -qam upstream"
)


def abort_rebase():
    checkout = create_repository("checkout")
    checkout.run_shell(UPSTREAM_COMMAND)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "fork")
    for old_text, new_text in [("compute(9)", "compute(999)"), ("compute(19)", "compute(1919)")]:
        (checkout if IS_CONTROL else fork).run_edit_call("app.py", old_text, new_text)
        checkout.run_shell("cdg merge fork; git commit -qam work")
    assert checkout.run_shell("git rebase upstream", check=False).returncode == 1
    checkout.run_shell("cdg status; git rebase --abort")
    return checkout


def pop_stash():
    owner, guest = create_shared_checkouts()
    guest.run_shell(UPSTREAM_COMMAND)
    (guest if IS_CONTROL else owner).run_edit_call("app.py", "compute(19)", "compute(1919)")
    sync_directories(owner, guest)
    guest.run_shell("git stash -q; cdg status; git merge -q upstream; cdg status; git stash pop -q")
    return guest


def compute_results():
    checkout = pop_stash() if "stash" in sys.argv else abort_rebase()
    assert "compute(1919)" in checkout.read_file("app.py")
    return ([], "value_19 = compute(1919)"), (
        list_held_paths(checkout),
        read_branch_file(checkout, "app.py").splitlines()[18],
    )


run_comparison(compute_results)
