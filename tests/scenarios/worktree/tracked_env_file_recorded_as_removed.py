"""A tracked `.env.test` that git moves or writes again must stay in the thread, and in its
export.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)

VARIANT = sys.argv[1]
NAME = "test.ini" if IS_CONTROL else ".env.test"


def check_tracked_file():
    start_cluster()
    owner = create_repository("owner", {"config/settings.py": "DEBUG = False\n"})
    owner.write_file(f"config/{NAME}", "DATABASE=test\n")
    owner.run_shell(
        "git branch older; git add -A; git commit -qm configuration; cdg init --thread "
        f"{THREAD}; cdg sync; cdg clone {THREAD} ../clone"
    )
    owner.run_shell(
        {
            "move": "git mv config conf",
            "switch": "git switch -q older; cdg status; git switch -q main",
            "restore": f"rm config/{NAME}; cdg status; git restore config",
        }[VARIANT]
    )
    path, clone = f"{'conf' if VARIANT == 'move' else 'config'}/{NAME}", Directory("clone")
    assert owner.read_file(path) and path in owner.run_shell("git ls-files").stdout.split()
    owner.replace_text("app.py", "compute(3)", "compute(300)")
    sync_directories(owner, clone)
    owner.run_shell("cdg export git -b exported")
    is_exported = path in owner.run_shell("git ls-tree -r --name-only exported").stdout.split()
    is_in_clone = clone.read_file(path) is not None
    return (
        is_exported and is_in_clone,
        f"{path} is in the clone and in the export",
        f"in the clone: {is_in_clone}, in the export: {is_exported}",
    )


run_check(check_tracked_file)
