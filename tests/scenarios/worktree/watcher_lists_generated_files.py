"""Beside a watcher, a generator's staged files must be recorded without `cdg add`.

The argument is where it stages them. With `commands`, `cdg status` runs repeatedly instead of a
watcher. --control runs neither.
"""

# /// cases
# ignored = { duration_s = 9 }
# outside = { duration_s = 9 }
# sibling = { duration_s = 9 }
# "sibling commands" = { duration_s = 9 }
# ///

import subprocess
import sys
import time

from support.admission import list_unrecorded_paths
from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster

DIRECTORY = {"ignored": "build", "outside": "..", "sibling": "generated"}[sys.argv[1]]


def compute_results():
    cluster, checkout = start_cluster(), create_repository("checkout", {".gitignore": "build/\n"})
    checkout.run_shell(f"mkdir build generated; cdg init --thread {THREAD}")
    if "commands" in sys.argv and not IS_CONTROL:
        subprocess.Popen("while cdg status >/dev/null; do :; done", shell=True, cwd=checkout.root)
    elif not IS_CONTROL:
        checkout.start_watcher()
    paths = [f"generated/{index}.py" for index in range(300)]
    for index, path in enumerate(paths):
        checkout.write_file(f"{DIRECTORY}/staged_{index}", path)
        time.sleep(0.02)
        (checkout.root / DIRECTORY / f"staged_{index}").rename(checkout.root / path)
    checkout.run_shell("cdg sync")
    missing_paths = set(paths) - read_cluster_files(cluster).keys()
    return ([], set()), (list_unrecorded_paths(checkout), missing_paths)


run_comparison(compute_results)
