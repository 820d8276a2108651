"""A value that `git config` writes to a temporary ignored file is not recorded.

The command names the file by a variable. With `watcher`, a watcher observes its removal. --control
writes the file with `echo`.
"""

# /// cases
# default = { duration_s = 2 }
# watcher = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_repository


def compute_results():
    checkout = create_repository("shop", {".gitignore": "*.local\n"})
    checkout.run_shell("cdg init --thread shop/task")
    if "watcher" in sys.argv:
        checkout.start_watcher()
    checkout.variables["SETTINGS"] = "settings.local"
    checkout.send_hook("UserPromptSubmit", prompt="Try the new settings")
    write = f"echo {SECRET} > $SETTINGS" if IS_CONTROL else f"git config -f $SETTINGS a.b {SECRET}"
    checkout.run_shell_call(f"{write} && rm $SETTINGS")
    return False, SECRET in checkout.run_shell("cdg log --json").stdout


run_comparison(compute_results)
