"""A file of the thread must be on disk, held or listed after its submodule is checked out again.

A teammate has created the file, so git does not restore it. --control omits the sync between
`git submodule deinit` and `git submodule update`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)
from support.holds import read_branch_file

PATH = "library/new.py"
SUBMODULE_COMMAND = "git -c protocol.file.allow=always submodule --quiet"


def check_behavior():
    start_cluster()
    create_repository("library")
    owner, guest = create_repository("owner"), Directory("guest")
    owner.run_shell(
        f"{SUBMODULE_COMMAND} add ../library; git commit -qm library; "
        f"cdg init --thread {THREAD}; cdg sync; cdg clone {THREAD} {guest.root}"
    )
    guest.run_write_call(PATH, "created = 1\n")
    sync_directories(guest, owner)
    assert owner.read_file(PATH) == "created = 1\n"
    owner.run_shell(
        f"{SUBMODULE_COMMAND} deinit --force library; {'true' if IS_CONTROL else 'cdg sync'}; "
        f"{SUBMODULE_COMMAND} update --init"
    )
    sync_directories(owner, guest, owner)
    is_on_disk = owner.read_file(PATH) is not None
    is_on_branch = read_branch_file(owner, PATH) is not None
    is_in_status = PATH in owner.run_cdg("status").stdout
    return (
        is_on_disk == is_on_branch or is_in_status,
        f"a disk that equals the branch, or a status that names {PATH}",
        f"on_disk={is_on_disk} on_branch={is_on_branch} in_status={is_in_status}",
    )


run_check(check_behavior)
