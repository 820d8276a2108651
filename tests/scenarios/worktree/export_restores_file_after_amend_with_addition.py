"""An export must not bring back a file that a reviewer removed from the previous export.

The reviewer's amend also adds the file that the export left out; --control omits that addition.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.run_shell("echo debug > scratch.py; echo 'GET /cart' > fixture.log; cdg status")
    owner.run_shell("echo '*.log' > .gitignore; cdg export git -b review")
    owner.run_shell("git worktree add -q ../review review; git -C ../review rm -q scratch.py")
    if not IS_CONTROL:
        owner.run_shell("cp fixture.log ../review; git -C ../review add -f fixture.log")
    owner.run_shell("git -C ../review commit -q --amend --no-edit; git worktree remove ../review")
    owner.run_shell("echo 'run()' >> app.py; cdg export git -b review")
    return "", owner.run_shell("git ls-tree --name-only review scratch.py").stdout


run_comparison(compute_results)
