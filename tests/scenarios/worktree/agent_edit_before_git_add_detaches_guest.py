"""A guest's call that undoes the owner's change and runs `git add` stays on the branch.

The first argument selects the program, and the second how the hold ends. `git_clean` and
`git_apply` are the twins of the others. --control omits `git add`.
"""

# /// cases
# "find accept" = { duration_s = 3 }
# "git_apply drop" = { duration_s = 3 }
# "git_clean drop" = { duration_s = 3 }
# "patch accept" = { duration_s = 3, needs = ["patch"] }
# "script accept" = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_hold

UNDO_HUNK = "git diff app.py | head -n 12"
COMMANDS = {
    "find": ("new.py", "rm -rf build; find . -name 'new*' -delete"),
    "git_apply": ("app.py", f"{UNDO_HUNK} | git apply -R"),
    "git_clean": ("new.py", "rm -rf build; git clean -fq"),
    "patch": ("app.py", f"{UNDO_HUNK} | patch -R app.py"),
    "script": ("new.py", "rm -rf build; python3 -c 'import os; os.remove(\"new.py\")'"),
}


def compute_results(variant, resolution):
    path, command = COMMANDS[variant]
    owner, guest = create_shared_checkouts()
    owner.run_shell("sed -i '3a first' app.py; echo owner | tee -a app.py new.py")
    sync_directories(owner, guest)
    guest.send_hook("UserPromptSubmit", prompt="Clean up")
    guest.run_shell_call(command + ("" if IS_CONTROL else "; git add -A"))
    texts = [directory.read_file(path) for directory in (guest, owner)]
    assert texts[0] != texts[1], f"`{command}` has not changed {path}"
    assert_hold(guest, owner, path, *texts, resolution == "accept")
    return "main", guest.read_json("cdg status")["branch"]


run_comparison(compute_results, *sys.argv[1:3])
