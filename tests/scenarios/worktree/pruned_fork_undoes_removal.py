"""A person's removal in a fork is recorded, although its thread was pruned while it had moved.

--control does not prune.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, Directory, create_repository, start_cluster


def compute_results():
    start_cluster()
    owner, moved = create_repository("owner", {"notes.txt": "notes\n"}), Directory("moved")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg fork ../fork; cdg sync")
    owner.run_shell("cdg init --thread shop/next; mv ../fork ../moved")
    owner.run_shell("cdg sync" if IS_CONTROL else "cdg sync --prune")
    moved.run_shell("rm notes.txt; cdg sync")
    on_branch = moved.run_shell("cdg show HEAD:notes.txt", check=False).returncode == 0
    return (False, False), ((moved.root / "notes.txt").exists(), on_branch)


run_comparison(compute_results)
