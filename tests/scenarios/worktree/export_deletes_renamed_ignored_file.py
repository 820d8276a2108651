"""An export of a rename must not commit only its removal.

A tracked file matches an ignore rule. A teammate renames it with `git mv`. The owner exports.
--control omits the ignore rule.
"""

# /// cases
# default = { duration_s = 2 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_old_repository,
    start_cluster,
    sync_directories,
)


def compute_results():
    start_cluster()
    files = {".gitignore": "" if IS_CONTROL else "*.log\n", "fixture.log": "GET /cart 200\n"}
    owner = create_old_repository("owner", files)
    guest = clone_repository(owner, "guest")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .; git mv fixture.log requests.log")
    sync_directories(guest, owner)
    assert owner.read_file("requests.log")
    owner.run_shell("cdg export git -b review")
    paths = owner.run_shell("git ls-tree --name-only review").stdout.split()
    return [".gitignore", "app.py", "requests.log"], paths


run_comparison(compute_results)
