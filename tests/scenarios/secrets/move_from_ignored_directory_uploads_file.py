"""A file that is moved out of an ignored directory must not be recorded until it is added.

A file from outside the checkout leaves the same evidence, so it is listed too.
The argument selects the command. --control ignores the files by name instead of their directory.
"""

# /// cases
# added = { duration_s = 5 }
# added_at_once = { duration_s = 5 }
# directory = { duration_s = 5 }
# edited = { duration_s = 5 }
# file = { duration_s = 5 }
# outside = { duration_s = 5 }
# ///

import sys

from support.admission import assert_listed_until_added
from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster

# Each command, and the path of the file that it moves.
COMMAND, PATH = {
    "file": ("mv private/keys/credentials.json .", "credentials.json"),
    "directory": ("mv private/keys .", "keys/credentials.json"),
    "edited": ("mv private/keys/credentials.json a; sleep 0.1; echo 2 >> a", "a"),
    "added": ("mv private/keys/credentials.json a; cdg status; git add a", "a"),
    "added_at_once": ("mv private/keys/credentials.json a; git add a", "a"),
    "outside": ("mv ../download.txt .", "download.txt"),
}[sys.argv[1]]


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout", {".gitignore": "*.json" if IS_CONTROL else "private/"})
    checkout.write_file("private/keys/credentials.json", f'["{SECRET}"]\n')
    checkout.write_file("../download.txt", "public\n")
    checkout.run_shell(f"sleep 2; cdg init --thread {THREAD}; cdg sync; sleep 1")
    checkout.run_shell(f"{COMMAND}; cdg sync")
    is_ignored = IS_CONTROL and PATH.endswith(".json")
    if "git add" not in COMMAND and not is_ignored:
        assert_listed_until_added(cluster, checkout, [PATH])
    return sorted([".gitignore", "app.py"] + [PATH] * (not is_ignored)), sorted(
        read_cluster_files(cluster)
    )


run_comparison(compute_results)
