"""Divergent renames of a file that was committed during the thread are a conflict of an export.

--control commits it before the thread.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_old_repository


def compute_results():
    owner = create_old_repository("owner")
    commands = [f"cdg init --thread {THREAD}", "seq 30 > new.py; git add -A; git commit -qm new"]
    owner.run_shell("; ".join(commands[::-1] if IS_CONTROL else commands) + "; cdg status")
    owner.run_shell(
        "git worktree add -q ../other -b review; cd ../other; git mv new.py other.py;"
        "git commit -qm move; git checkout -q --detach"
    )
    owner.run_shell_call("mv new.py own.py")
    return 1, owner.run_shell("cdg export git -b review", check=False).returncode


run_comparison(compute_results)
