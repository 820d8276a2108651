"""A checkout that is copied with an unrecorded function must keep it exactly once.

A recorded function is followed by an unrecorded one with equal inner lines. After the copy, the
original appends a line, or with `stash` also stashes and pops. With `blank` it appends a function,
and the copy syncs first. With --control the checkout is synced before it is copied.
"""

# /// cases
# default = { duration_s = 3 }
# blank = { duration_s = 3 }
# stash = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import Directory, create_repository, start_cluster, sync_directories


def append_function(directory, name):
    directory.run_shell(f"printf 'fn {name}() {{\\n  call();\\n}}\\n\\n' >> a.rs")


def compute_results():
    start_cluster()
    original = create_repository("original", {"a.rs": "use std::io;\n"}, age_s=100)
    original.run_shell("cdg init --thread shop/task; cdg sync")
    if "blank" not in sys.argv:
        append_function(original, "first")
        original.run_shell("cdg status")
    append_function(original, "second")
    original.run_shell("cdg sync; " * IS_CONTROL + "cp -a . ../copy")
    directories = [original, Directory("copy")]
    if "blank" in sys.argv:
        append_function(original, "third")
        directories.reverse()
    else:
        original.run_shell("echo '  call();' >> a.rs; cdg status")
    if "stash" in sys.argv:
        original.run_shell("git stash -u; cdg status; git stash pop")
    expected = original.read_file("a.rs")
    sync_directories(*directories * 3)
    return expected, original.read_file("a.rs")


run_comparison(compute_results)
