"""A teammate's change must not admit an untracked file that predates the thread.

A guest has an older untracked copy of a template. The owner creates an equal file at that path.
The guest's later password in its own file must stay local. --control gives the owner's file
other content. With `late_join`, the guest joins after the owner's change.
"""

# /// cases
# default = { duration_s = 2 }
# late_join = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    clone_repository,
    create_repository,
    read_cluster_files,
    start_cluster,
    sync_directories,
)


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner", {"settings.example": "password =\n"})
    guest = clone_repository(owner, "guest")
    guest.run_shell("cp settings.example settings.ini")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    is_late_join = "late_join" in sys.argv
    if not is_late_join:
        guest.run_shell(f"cdg clone {THREAD} .")
    owner.write_file("settings.ini", "password =\n" + "port = 80\n" * IS_CONTROL)
    if is_late_join:
        sync_directories(owner)
        guest.run_shell(f"cdg clone {THREAD} .")
    sync_directories(owner, guest)
    guest.write_file("settings.ini", f"password = {SECRET}\n")
    sync_directories(guest)
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
