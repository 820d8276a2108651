"""`rm -rf` of a guest checkout must remove nothing elsewhere, even if a hook runs meanwhile.

strace delays each `unlinkat` of `rm`, as a large tree or a slow disk would. An agent in that
checkout ends its turn during the removal. --control omits that hook.
"""

# /// cases
# default = { duration_s = 20, needs = ["strace"], failure = 'got [1-9]\d*$' }
# ///

import os
import subprocess
import time

from support.case import IS_CONTROL, require_trigger, run_comparison, wait_until
from support.directories import create_shared_checkouts

DIRECTORY_COUNT, FILE_COUNT = 12, 8


def count_files(directory):
    return len(list(directory.root.glob("package_*/*.py")))


def compute_results():
    files = {
        f"package_{package}/module_{module}.py": f"value_{package}_{module} = 1\n"
        for package in range(DIRECTORY_COUNT)
        for module in range(FILE_COUNT)
    }
    owner, guest = create_shared_checkouts(files)
    names = os.listdir(guest.root)
    require_trigger(names.index(".git") >= 3, "`rm` would remove .git before two packages")
    owner.start_watcher()
    guest.start_watcher()
    guest.send_hook("UserPromptSubmit", prompt="Explain the packages")
    injection = "inject=unlinkat:delay_enter=100ms"
    removal = subprocess.Popen(
        ["strace", "-o", "/dev/null", "-e", injection, "rm", "-rf", guest.root],
        stderr=subprocess.DEVNULL,
    )
    assert wait_until(lambda: count_files(guest) <= len(files) - 4), "`rm` removed no files"
    if not IS_CONTROL:
        guest.send_hook("Stop", check=False)
    removal.wait(timeout=90)
    time.sleep(2)
    owner.run_shell("cdg sync")
    return len(files), count_files(owner)


run_comparison(compute_results)
