"""An export must include a file that an earlier export left out, once git no longer ignores it.

The last export exits 0 without the file and without a warning. --control omits the trigger.
`amend`: a reviewer has amended an unrelated file out of the export; then the rule is removed.
`recreated`: an earlier export has removed a file at that path; then `git add -f` follows.
`sibling`: an earlier export has removed the path of another omitted file; then the rule is removed.
"""

# /// cases
# amend = { duration_s = 3 }
# recreated = { duration_s = 3 }
# sibling = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

EXPORT = "cdg export git -b review"


def compute_results(variant):
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    if variant != "amend" and not IS_CONTROL:
        path = "fixture.log" if variant == "recreated" else "server.log"
        owner.run_shell(f"echo a > {path}; {EXPORT}; rm {path}; {EXPORT}; echo b > {path}")
    owner.run_shell("echo debug > scratch.py; echo 'GET /cart' > fixture.log; cdg status")
    owner.run_shell(f"echo '*.log' > .gitignore; {EXPORT}")
    if variant == "amend" and not IS_CONTROL:
        owner.run_shell(
            "git worktree add -q ../review review; git -C ../review rm -q scratch.py; "
            "git -C ../review commit -q --amend --no-edit; git worktree remove ../review"
        )
    owner.run_shell("git add -f fixture.log" if variant == "recreated" else "rm .gitignore")
    owner.run_shell(f"echo 'run()' >> app.py; {EXPORT}")
    return "fixture.log\n", owner.run_shell("git ls-tree --name-only review fixture.log").stdout


run_comparison(compute_results, sys.argv[1])
