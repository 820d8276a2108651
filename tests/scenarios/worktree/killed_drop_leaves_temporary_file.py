"""A process that is killed while it writes a dropped hold must leave no file for git to commit.

strace kills `cdg resolve --source HEAD` when it has created its temporary file. With --control, it
kills a `cdg merge` at the same point.
"""

# /// cases
# default = { duration_s = 2, needs = ["strace"], failure = 'got .*\?\? .cdg-tmp-' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_fork, create_repository

KILL_PREFIX = "strace -f -b execve -qq -o /dev/null -e inject=fchmod:signal=KILL:when=1"


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    create_fork(checkout, "fork").run_edit_call("app.py", "value_9 =", "rate = 7\nvalue_9 =")
    command = "cdg merge fork"
    if not IS_CONTROL:
        checkout.run_shell(f"{command}; sed -i 's/rate = 7/rate = 8/' app.py; cdg status")
        command = "cdg resolve app.py --source HEAD"
    assert checkout.run_shell(f"{KILL_PREFIX} {command}", check=False).returncode != 0
    assert list(checkout.root.glob(".cdg-tmp-*")), "the command had created no temporary file"
    checkout.run_shell(f"{command}; cdg status")
    assert "rate = 7" in checkout.read_file("app.py")
    return [" M app.py"], checkout.run_shell("git status --short").stdout.splitlines()


run_comparison(compute_results)
