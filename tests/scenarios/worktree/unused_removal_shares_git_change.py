"""A guest's git command must not remove the owner's file because its call has an `rm` of it.

Git removes legacy/old.py, and the `rm` removes no recorded file.
skipped: a condition skips the `rm`. leftover: it removes the ignored files that git has left.
pushd: it runs in another directory. With --control, it names another path.
"""

# /// cases
# skipped = { duration_s = 4 }
# leftover = { duration_s = 4 }
# pushd = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

PATH = "other" if IS_CONTROL else "legacy"
MERGE_COMMAND = "git merge -q --squash cleanup"
COMMANDS = {
    "skipped": f"test -e x && rm -r {PATH}; {MERGE_COMMAND}",
    "leftover": f"{MERGE_COMMAND} && rm -rf {PATH}",
    "pushd": f"pushd build; rm -rf {PATH}; popd; {MERGE_COMMAND}",
}


def compute_results():
    files = {".gitignore": "*.pyc\nbuild/\n", "legacy/old.py": "old = 1\n"}
    owner, guest = create_shared_checkouts(files)
    guest.run_shell(
        "git worktree add -qb cleanup ../cleanup; git -C ../cleanup rm -q legacy/old.py; "
        "git -C ../cleanup commit -qm cleanup; git worktree remove ../cleanup"
    )
    guest.write_file("build/legacy/old.pyc", "output\n")
    if "leftover" in sys.argv:
        guest.write_file("legacy/old.pyc", "output\n")
    sync_directories(guest, owner)
    guest.run_prompt("Try the cleanup branch", lambda: guest.run_shell_call(COMMANDS[sys.argv[1]]))
    sync_directories(guest, owner)
    return "old = 1\n", owner.read_file("legacy/old.py")


run_comparison(compute_results)
