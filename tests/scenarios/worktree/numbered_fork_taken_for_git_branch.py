"""A fork's own fork `issue-104233` is not one of its git branches. --control uses `issue-1042`."""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    create_fork,
    create_repository,
)


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    second = create_fork(create_fork(owner, "auth"), "issue-1042" if IS_CONTROL else "issue-104233")
    second.run_shell("echo trial >> app.py; cdg status")
    result = owner.run_shell("cdg merge auth")
    return False, "git branch" in result.stdout + result.stderr


run_comparison(compute_results)
