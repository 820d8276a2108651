"""A stale save by a rename must keep a merged line after a commit and `git gc`, or with
`unstage`, after `git add` and `git reset`.

With `earlier_command`, `git diff` precedes the save. --control only commits.
"""

# /// cases
# default = { duration_s = 3 }
# earlier_command = { duration_s = 3 }
# unstage = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SOURCE_TEXT, THREAD, create_repository


def compute_results():
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg fork ../fork")
    owner.run_shell("sed -i '24a fork = 1' ../fork/app.py; cdg merge fork; sleep 0.1")
    if "earlier_command" in sys.argv:
        owner.run_shell("git diff; sleep 0.1")
    owner.write_file("app.py.tmp", SOURCE_TEXT.replace("value_2 ", "typed "))
    commands = "git add -u; git reset" if "unstage" in sys.argv else "git commit -am work; git gc"
    owner.run_shell("mv app.py.tmp app.py; sleep 0.1")
    owner.run_shell("git commit -am work" if IS_CONTROL else commands)
    return 1, owner.run_shell("cdg show HEAD:app.py").stdout.count("fork")


run_comparison(compute_results)
