"""A git worktree can start a new thread after its own was deleted and pruned while it was absent.

--control does not prune.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, Directory, create_repository, start_cluster


def compute_results():
    start_cluster()
    checkout, linked = create_repository("checkout"), Directory("linked")
    checkout.run_shell("cdg init --thread shop/first; git worktree add -q ../linked")
    linked.run_shell(f"cdg init --thread {THREAD}; echo edit >> app.py; cdg sync")
    checkout.run_shell(
        f"mv ../linked ../unmounted; cdg threads delete {THREAD} --yes;"
        f"cdg sync {'' if IS_CONTROL else '--prune'}; mv ../unmounted ../linked"
    )
    return "", linked.run_shell("cdg init --thread shop/next", check=False).stderr


run_comparison(compute_results)
