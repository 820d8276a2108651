"""The thread and the export's branch rename one file differently. That must be a conflict.

With --control the branch removes the file instead, and the thread edits it.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    change = "git rm -q app.py" if IS_CONTROL else "git mv app.py other.py"
    owner.run_shell(f"git switch -qc review; {change}; git commit -qm change; git switch -q -")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_shell_call("echo edit >> app.py" if IS_CONTROL else "mv app.py main.py")
    result = owner.run_shell("cdg export git -b review", check=False)
    if result.returncode != 0 and "conflict" in result.stderr + result.stdout:
        return "conflict", "conflict"
    return "conflict", owner.run_shell("git ls-tree --name-only review").stdout.split()


run_comparison(compute_results)
