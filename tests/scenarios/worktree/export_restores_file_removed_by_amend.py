"""An export must not bring back a file that a reviewer removed from the previous export.

The reviewer amends the export's commit. The trigger is an unrelated ignored file that the first
export left out; --control omits it.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_write_call("scratch.py", "print('debug')\n")
    if not IS_CONTROL:
        owner.run_shell("echo started > server.log; cdg status")
    owner.run_shell("echo '*.log' > .gitignore; cdg export git -b review")
    owner.run_shell(
        "git worktree add -q ../review review; git -C ../review rm -q scratch.py; "
        "git -C ../review commit -q --amend --no-edit; git worktree remove ../review"
    )
    owner.run_edit_call("app.py", "compute(5)", "corrected(5)")
    owner.run_shell("cdg export git -b review")
    return False, "scratch.py" in owner.run_shell("git ls-tree --name-only review").stdout


run_comparison(compute_results)
