"""A return to a git branch is no rename, although that branch once had the name of the one left.

Before the thread, `main` was renamed from `tmp`. --control renames it from another name.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)


def compute_results():
    start_cluster()
    owner = create_repository("owner")
    owner.run_shell(f"git branch -m {'old' if IS_CONTROL else 'tmp'}; git branch -m main")
    guest = clone_repository(owner, "guest")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .")
    owner.run_shell("git switch -qc tmp; echo trial >> app.py; git commit -qam trial; cdg sync")
    owner.run_shell("git switch -q main; git branch -D tmp; cdg sync; echo later >> app.py")
    sync_directories(owner, guest)
    return 1, guest.read_file("app.py").count("later")


run_comparison(compute_results)
