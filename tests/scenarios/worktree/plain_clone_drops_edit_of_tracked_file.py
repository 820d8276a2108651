"""A clone without git must record its edit of a file that git still tracks despite a later
rule.

--control adds a rule that does not match the file. With `moved`, the import has the rule, and
`git mv` moves the file's directory.
"""

# /// cases
# default = {}
# moved = {}
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    Directory,
    create_repository,
    start_cluster,
    sync_directories,
)


def compute_results():
    start_cluster()
    is_moved, path = "moved" in sys.argv, "lib/rates.csv"
    owner = create_repository("owner", {path: "old\n", "lib/tax.py": "RATE = 7\n"})
    guest = Directory("guest")
    if is_moved:
        owner.run_shell("echo '*.csv' > .gitignore; git add .gitignore; git commit -qm rule")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync; cdg clone {THREAD} ../guest")
    if not is_moved:
        owner.write_file(".gitignore", "*.log\n" if IS_CONTROL else "*.csv\n")
    elif not IS_CONTROL:
        owner.run_shell("git mv lib src")
        path = "src/rates.csv"
    sync_directories(owner, guest)
    guest.run_edit_call(path, "old", "new")
    sync_directories(guest, owner)
    return "new\n", owner.read_file(path)


run_comparison(compute_results)
