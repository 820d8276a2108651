"""A guest that joins with an outdated submodule must not change the owner's files.

The guest has run `git pull` without `git submodule update`, and has no edit of its own. A refusal
of `cdg clone` is correct too. With --control, the guest updates the submodule first.
"""

# /// cases
# default = { duration_s = 4 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, Directory, create_repository, start_cluster

GIT_COMMAND = "git -c protocol.file.allow=always"


def compute_results():
    start_cluster()
    create_repository("library", {"legacy.py": "legacy = 1\n"})
    owner, guest = create_repository("owner"), Directory("guest")
    owner.run_shell(
        f"{GIT_COMMAND} submodule -q add $PWD/../library; git commit -qm library; "
        f"{GIT_COMMAND} clone -q --recurse-submodules . ../guest; cd ../library; "
        "git rm -q legacy.py; echo 'cache = 1' > cache.py; sed -i 's/compute(9)/fixed(9)/' app.py; "
        "git add -A; git commit -qm release; cd ../owner; git -C library pull -q; "
        f"git commit -qam update; cdg init --thread {THREAD}; cdg sync"
    )
    guest.run_shell(f"{GIT_COMMAND} pull -q")
    if IS_CONTROL:
        guest.run_shell(f"{GIT_COMMAND} submodule -q update")
    guest.run_shell(f"cdg clone {THREAD} .; cdg sync", check=IS_CONTROL)
    owner.run_shell("cdg sync")
    return [], owner.run_shell("git -C library status --short").stdout.splitlines()


run_comparison(compute_results)
