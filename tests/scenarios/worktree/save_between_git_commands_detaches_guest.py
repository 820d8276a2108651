"""A guest's save by a rename between two git commands loses nothing.

`replace`: it replaces the only uncommitted line, between `git add` and `git commit`. `rewrite` is
its twin, in which git discards the line first. Both are held, and the guest stays.
`undo`: it gives the committed content, between `git diff` and `git status`. `restore` is its twin.
For both, no disk changes, the guest is told that it has left the branch, and an edit call after
`cdg switch` shares the change. --control omits the first git command.
"""

# /// cases
# replace = { duration_s = 3 }
# restore = { duration_s = 3 }
# rewrite = { duration_s = 3 }
# undo = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, require_trigger, run_comparison
from support.directories import create_shared_checkouts, sync_directories
from support.holds import assert_departure, assert_hold

COMMANDS = {
    "replace": ["git add .", "sed -i s/debug/final/ app.py", "git commit -am work"],
    "restore": ["git diff", "git restore --source HEAD app.py", "git status"],
    "rewrite": [
        "git add .",
        "git checkout HEAD app.py; echo final >> app.py",
        "git commit -am work",
    ],
    "undo": ["git diff", "sed -i /debug/d app.py", "git status"],
}


def compute_results(variant):
    owner, guest = create_shared_checkouts()

    def count_lines():
        return [directory.read_file("app.py").count("debug") for directory in (guest, owner)]

    guest.run_shell("echo debug >> app.py")
    sync_directories(guest, owner)
    for command in COMMANDS[variant][IS_CONTROL:]:
        guest.run_shell(f"sleep 0.1; {command}")
    if variant in ("replace", "rewrite"):
        texts = [directory.read_file("app.py") for directory in (guest, owner)]
        assert_hold(guest, owner, "app.py", *texts, True)
    else:
        # Git compares whole seconds, so it may not notice a file that is replaced within one.
        mtime = divmod((guest.root / "app.py").stat().st_mtime_ns, 10**9)
        entry = guest.run_shell("git ls-files --debug app.py").stdout
        require_trigger("mtime: {}:{}\n".format(*mtime) in entry, "git did not refresh its index")
        assert_departure(guest, owner, "app.py")
        guest.run_edit_call("app.py", "debug\n", "")
    sync_directories(guest, owner)
    return [0, 0], count_lines()


run_comparison(compute_results, sys.argv[1])
