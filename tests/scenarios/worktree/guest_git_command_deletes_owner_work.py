"""A git command in a guest must not change the owner's uncommitted files.

The argument selects the command. The control runs the equivalent command that cdg recognizes.
"""

# /// cases
# clean_ignored = { duration_s = 2 }
# restore_patch = { duration_s = 2 }
# restore_removal = { duration_s = 2 }
# stash_patch = { duration_s = 2 }
# stash_staged = { duration_s = 2 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, sync_directories

# Each entry is (trigger, control). `y` and `n` select the first of the two hunks.
COMMANDS = {
    "stash_patch": ("printf 'y\\nn\\n' | git stash push -p app.py", "git stash push app.py"),
    "stash_staged": (
        "printf 'y\\nn\\n' | git add -p app.py; git stash --staged",
        "git add app.py; git stash --staged",
    ),
    "restore_patch": ("printf 'y\\nn\\n' | git restore -p app.py", "git restore app.py"),
    "restore_removal": (
        "git add retry.py; git restore --staged --worktree retry.py",
        "git add retry.py; git reset --hard",
    ),
    "clean_ignored": ("git clean -fdx", "git clean -fd"),
}


def check_owner_files():
    owner, guest = create_shared_checkouts()
    owner.replace_text("app.py", "value_2 =", "RETRY_COUNT = 3\nvalue_2 =")
    owner.write_file("retry.py", "def retry_request(request):\n    return request()\n")
    sync_directories(owner, guest)
    guest.write_file("app.py", guest.read_file("app.py") + "TIMEOUT_S = 10\n")
    sync_directories(guest, owner)
    expected = {path: owner.read_file(path) for path in ("app.py", "retry.py")}
    time.sleep(0.2)
    guest.run_shell(COMMANDS[sys.argv[1]][IS_CONTROL])
    sync_directories(guest, owner)
    changed_paths = [path for path, text in expected.items() if owner.read_file(path) != text]
    actual = (
        f"changed={changed_paths}, has RETRY_COUNT={'RETRY_COUNT' in owner.read_file('app.py')}, "
        f"has retry.py={bool(owner.read_file('retry.py'))}"
    )
    return not changed_paths, "the owner's files are unchanged", actual


run_check(check_owner_files)
