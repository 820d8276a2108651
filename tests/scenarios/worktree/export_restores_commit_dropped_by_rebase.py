"""An exported commit that a rebase has dropped must stay dropped after its git branch is renamed.

Three exports each add one file. A rebase drops the first, `git branch -m` renames the branch, and
a fourth export continues it. --control omits the rename.
"""

# /// cases
# default = { duration_s = 3, failure = 'got \[.debug.py' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    for name in ("debug", "second", "third"):
        checkout.run_write_call(f"{name}.py", f"{name} = True\n")
        checkout.run_shell("cdg export git -b exports")
    checkout.run_shell(
        "git worktree add -q ../review exports; git -C ../review rebase -q --onto HEAD~3 HEAD~2; "
        "git worktree remove ../review"
    )
    branch = "exports" if IS_CONTROL else "pull-request"
    checkout.run_shell(f"git branch -m exports {branch}")
    checkout.run_write_call("fourth.py", "fourth = True\n")
    print(checkout.run_shell(f"cdg export git -b {branch}").stdout)
    paths = checkout.run_shell(f"git diff --name-only {branch}~ {branch}").stdout.split()
    return ["fourth.py"], paths


run_comparison(compute_results)
