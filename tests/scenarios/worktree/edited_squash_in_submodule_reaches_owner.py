"""A guest's edited and committed squash merge in a submodule must not change the owner's files.

With --control, the same commands run in the checkout itself, where the change is held.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)

GIT_COMMAND = "git -c protocol.file.allow=always"
DIRECTORY = "." if IS_CONTROL else "library"


def compute_results():
    start_cluster()
    create_repository("library")
    owner, guest = create_repository("owner"), Directory("guest")
    owner.run_shell(
        f"{GIT_COMMAND} submodule -q add $PWD/../library; git commit -qm library; "
        f"{GIT_COMMAND} clone -q --recurse-submodules . ../guest; "
        f"cdg init --thread {THREAD}; cdg sync"
    )
    guest.run_shell(
        f"git -C {DIRECTORY} worktree add -qb feature {ROOT}/feature; cd {ROOT}/feature; "
        "sed -i 's/compute(3)/feature(3)/' app.py; git commit -qam feature"
    )
    guest.run_shell(
        f"cdg clone {THREAD} .; cd {DIRECTORY}; git merge -q --squash feature; "
        "echo 'last = 1' >> app.py; git commit -qam squash"
    )
    sync_directories(guest, owner)
    return [], [
        line for line in owner.read_file(f"{DIRECTORY}/app.py").split() if "feature" in line
    ]


run_comparison(compute_results)
