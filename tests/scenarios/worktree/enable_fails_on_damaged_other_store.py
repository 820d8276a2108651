"""Damage to another worktree's store must not stop `cdg enable` or `cdg init`.

The store of a subagent worktree's own thread is overwritten while recording is disabled. The
argument is the command. --control omits the damage.
"""

# /// cases
# enable = { duration_s = 3 }
# init = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, create_subagent_worktree

COMMANDS = {"enable": "cdg enable --project shop", "init": "cdg init --thread shop/next"}


def compute_results(command):
    checkout = create_repository("checkout")
    create_subagent_worktree(checkout, "other").run_shell("cdg init --thread shop/other")
    (store,) = checkout.root.glob(".git/cdg/stores/*/store")
    checkout.run_shell(f"cdg init --thread {THREAD}; cdg disable")
    for path in store.rglob("*"):
        if path.is_file() and not IS_CONTROL:
            path.write_bytes(b"x" * path.stat().st_size)
    result = checkout.run_shell(command, check=False)
    return "success", result.stderr if result.returncode else "success"


run_comparison(compute_results, COMMANDS[sys.argv[1]])
