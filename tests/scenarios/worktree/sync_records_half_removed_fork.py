"""A sync during the removal of a fork must not make its merge delete files.

`rm -i` pauses the removal after one file. With `new_file`, the fork also has an unscanned file.
--control omits the sync.
"""

# /// cases
# default = { duration_s = 8 }
# new_file = { duration_s = 8 }
# ///

import subprocess
import sys

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import create_fork, create_shared_checkouts, sync_directories


def count_files(directory):
    return len(list((directory.root / "src").iterdir()))


def compute_results():
    owner, _ = create_shared_checkouts({"src/a.py": "a = 1\n", "src/b.py": "b = 2\n"})
    fork = create_fork(owner, "fork")
    if "new_file" in sys.argv:
        fork.write_file("notes.txt", "Unrelated text\n")
    removal = subprocess.Popen(
        ["rm", "-ri", fork.root / "src", fork.root],
        stdin=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    removal.stdin.write(b"y\ny\n")
    assert wait_until(lambda: count_files(fork) == 1), "rm removed no file"
    if not IS_CONTROL:
        sync_directories(owner)
    removal.communicate(b"y\n" * 10_000)
    assert not fork.root.exists(), "rm left the fork"
    owner.run_shell("cdg merge fork")
    return {"file_count": 2}, {"file_count": count_files(owner)}


run_comparison(compute_results)
