"""A guest's `git mv` of a submodule must leave the owner with a usable submodule.

The owner must have the files and the `.git` of the submodule in one directory, at either path. With
--control, the guest moves one file inside the submodule.
"""

# /// cases
# default = { duration_s = 4, failure = "got .'library': ..\\.git..," }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)

SUBMODULE_COMMAND = "git -c protocol.file.allow=always submodule --quiet"


def check_behavior():
    start_cluster()
    create_repository("library", {"notes.txt": "notes\n"})
    upstream = create_repository("upstream")
    upstream.run_shell(f"{SUBMODULE_COMMAND} add ../library; git commit -qm library")
    owner, guest = clone_repository(upstream, "owner"), clone_repository(upstream, "guest")
    for directory in (owner, guest):
        directory.run_shell(f"{SUBMODULE_COMMAND} update --init")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .")
    sync_directories(guest, owner)
    guest.run_shell("git -C library mv notes.txt todo.txt" if IS_CONTROL else "git mv library core")
    for directory in (guest, owner):
        print(directory.run_shell("cdg sync 2>&1; git status --short").stdout)
    entries = {
        name: sorted(path.name for path in (owner.root / name).glob("*"))
        for name in ("library", "core")
    }
    return (
        any({".git", "app.py"} <= set(names) for names in entries.values()),
        "one directory with .git and app.py",
        entries,
    )


run_check(check_behavior)
