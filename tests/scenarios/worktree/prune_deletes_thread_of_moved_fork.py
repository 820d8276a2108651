"""A moved fork must still sync after `cdg sync --prune` in its repository."""

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import THREAD, Directory, create_fork, create_repository, start_cluster


def check_moved_fork():
    start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    fork = create_fork(checkout, "refactor")
    if not IS_CONTROL:
        checkout.run_shell("mv ../refactor ../moved")
        fork = Directory("moved")
    fork.replace_text("app.py", "compute(5)", "fixed_rate(5)")
    checkout.run_shell("cdg init --thread shop/next; cdg sync --prune")
    result = fork.run_shell("cdg sync", check=False)
    return (
        result.returncode == 0,
        "exit status 0",
        f"exit status {result.returncode}, stderr {result.stderr.replace(str(ROOT), '')!r}",
    )


run_check(check_moved_fork)
