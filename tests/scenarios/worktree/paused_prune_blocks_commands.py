"""A process that is paused while it deletes a store must not block the other commands.

Such a process has the exclusive lock of the store's directory. --control locks another file.
"""

# /// cases
# default = { duration_s = 7, needs = ["flock"], failure = 'got 124$' }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def compute_results():
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    path = "/dev/null" if IS_CONTROL else checkout.root / ".git/cdg/blobs"
    command = f"flock --close {path} timeout 6 cdg status"
    return 0, checkout.run_shell(command, check=False).returncode


run_comparison(compute_results)
