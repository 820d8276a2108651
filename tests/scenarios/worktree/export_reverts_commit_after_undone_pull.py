"""An export must not revert a teammate's commit that git brought and took away again.

The argument selects how: reset (of a merge), pick (a cherry-pick and a reset) or
restore (of files from that commit, with a commit of another file between). --control omits it.
"""

# /// cases
# pick = { duration_s = 2 }
# reset = { duration_s = 2 }
# restore = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

COMMANDS = {
    "reset": ["git merge -q --no-edit target", "git reset -q --hard ORIG_HEAD"],
    "pick": ["git cherry-pick target", "git reset -q --hard HEAD~1"],
    "restore": [
        "git restore --source target app.py",
        "git commit -q --allow-empty -m other",
        "git restore app.py",
    ],
}


def compute_results():
    checkout = create_repository("checkout", {"own.py": "own = 1\n"})
    checkout.run_shell(
        "git checkout -qb target; sed -i 's/value_25 /TEAMMATE /' app.py; "
        f"git commit -qam teammate; git checkout -q -; cdg init --thread {THREAD}"
    )
    checkout.replace_text("own.py", "1", "2")
    checkout.run_shell("cdg status; git commit -qam own; cdg status")
    for command in [] if IS_CONTROL else COMMANDS[[*sys.argv[1:], "restore"][0]]:
        checkout.run_shell(f"{command}; sleep 0.1; cdg status")
    checkout.run_shell("cdg export git --branch target")
    return True, "TEAMMATE" in checkout.run_shell("git show target:app.py").stdout


run_comparison(compute_results)
