"""An export must contain the thread's deletion of a line that it has cherry-picked from the target.

The argument is `stash` or `revert`. --control omits the git command that writes the file again.
"""

# /// cases
# revert = { duration_s = 2 }
# stash = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, clone_repository, create_repository


def compute_results(variant):
    checkout = create_repository("checkout")
    teammate = clone_repository(checkout, "teammate")
    teammate.replace_text("app.py", "value_5 ", "DEBUG = True\nvalue_5 ")
    teammate.run_shell("git commit -qam teammate")
    checkout.run_shell(f"git fetch -q {teammate.root} main:review; cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Take the fix, and remove the debug switch")
    checkout.run_shell_call("git cherry-pick -x review")
    if variant == "revert" and not IS_CONTROL:
        checkout.run_shell_call("git revert --no-edit HEAD")
    else:
        checkout.run_edit_call("app.py", "DEBUG = True\n", "")
    checkout.run_edit_call("app.py", "value_20 ", "edited ")
    if variant == "stash" and not IS_CONTROL:
        checkout.run_shell_call("git stash")
        checkout.run_shell_call("git stash pop")
    checkout.run_shell("cdg export git -b review")
    exported_text = checkout.run_shell("git show review:app.py").stdout
    return {"has_deleted_line": False}, {"has_deleted_line": "DEBUG" in exported_text}


run_comparison(compute_results, sys.argv[1])
