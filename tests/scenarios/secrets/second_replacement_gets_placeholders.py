"""A redaction must not overwrite a new value on the disk of another thread's author.

The redacting thread has replaced the host of a committed URL, and another thread its password.
After `cdg add` there, the thread has the new value too.

fork: the other edit is on another branch of the same thread.
from_fork: as fork, and that directory redacts.
local: the other thread is in the same repository.
--control omits the first edit.
"""

# /// cases
# default = { duration_s = 4 }
# fork = { duration_s = 4 }
# from_fork = { duration_s = 4 }
# local = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    Directory,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)

URL = "postgres://app:Xq7Lm2Vz9Kd4@db1.internal.example/shop"


def compute_results():
    start_cluster()
    first = create_repository("first", {"settings.py": f'DATABASE_URL = "{URL}"\n'})
    first.run_shell("cdg init --thread shop/first")
    if {"fork", "from_fork"} & set(sys.argv):
        second = Directory("second")
        first.run_shell("cdg fork ../second")
    elif "local" in sys.argv:
        second = Directory("second")
        first.run_shell("git worktree add -q ../second")
        second.run_shell("cdg init --thread shop/second")
    else:
        second = clone_repository(first, "second")
        second.run_shell("cdg init --thread shop/second")
    if not IS_CONTROL:
        first.replace_text("settings.py", "db1.internal.example", "pool.prod.test")
    second.replace_text("settings.py", "Xq7Lm2Vz9Kd4", "R0tAtEd_pW55")
    sync_directories(first, second)
    authors = [second] if IS_CONTROL else [first, second]
    expected = [author.read_file("settings.py") for author in authors]
    (second if "from_fork" in sys.argv else first).run_cdg("redact", "--text", URL, check=False)
    for author in authors:
        author.run_cdg("sync", check=False)
    texts = [author.read_file("settings.py") for author in authors]
    recorded_texts = [
        author.run_shell(
            "cdg add settings.py >&2 && cdg sync >&2 && cdg show HEAD:settings.py"
        ).stdout
        for author in authors
    ]
    return (expected, expected), (texts, recorded_texts)


run_comparison(compute_results)
