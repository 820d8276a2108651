"""A file that leaves an ignored directory and is then saved by `sed -i` must stay local.

rewritten: its key was replaced in place before an earlier scan, and it gets another name.
namesake: the same command removes a recorded placeholder that has its name.
With --control, the key is not replaced, and the placeholder stays.
"""

# /// cases
# rewritten = { duration_s = 6 }
# namesake = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster

KEY_TEXT = f"id=1\n{SECRET}c81Vn0yHd5Ue3JaWf6Gi\n"


def compute_results():
    cluster, is_rewritten = start_cluster(), "rewritten" in sys.argv
    files = {".gitignore": "private/\n", "staging.key": "placeholder\n", "config/README": "keys\n"}
    checkout = create_repository("checkout", files)
    old_text = "id=0\nZ4hB7sKe1Xo9Tq2MvL5rNc8YwA3uDj6PgF0b\n"
    checkout.write_file(
        "private/staging.key", old_text if is_rewritten and not IS_CONTROL else KEY_TEXT
    )
    checkout.run_shell(f"sleep 3; cdg init --thread {THREAD}; cdg sync")
    if is_rewritten:
        checkout.write_file("private/staging.key", KEY_TEXT)
        checkout.run_shell("sleep 1; cdg sync")
    elif not IS_CONTROL:
        checkout.run_shell("rm staging.key")
    path = "config/deploy.key" if is_rewritten else "config/staging.key"
    checkout.run_shell(f"mv private/staging.key {path}; sed -i s/id=1/id=2/ {path}; cdg sync")
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
