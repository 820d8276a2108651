"""A later upload of a redacted secret must not stay in the thread.

A teammate has an unsynced copy during `cdg redact --text --thread-only`. --control omits
`--thread-only`.

With the argument `immediate`, no replica may receive the copy even before the scan. --control
waits for the scan.
"""

# /// cases
# default = { duration_s = 5 }
# immediate = { duration_s = 2, failure = 'got .*: True', intermittent = true }
# ///

import sys

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import (
    SECRET,
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
    sync_directories,
)

IS_IMMEDIATE = "immediate" in sys.argv


def compute_results():
    cluster = start_cluster()
    owner, guest = create_shared_checkouts()
    owner.write_file("settings.py", f"KEY = '{SECRET}'\n")
    guest.write_file("notes.txt", f"The key is {SECRET}.\n")
    option = "" if IS_CONTROL or IS_IMMEDIATE else "--thread-only"
    owner.run_shell(f"cdg sync; cdg redact --text {SECRET} {option}")
    sync_directories(owner, guest)
    if IS_IMMEDIATE and not IS_CONTROL:
        owner.run_shell("cdg sync")
        return {"is_received": False}, {"is_received": SECRET in owner.read_file("notes.txt")}
    is_erased = wait_until(lambda: SECRET not in read_cluster_files(cluster)["notes.txt"], 30, 1)
    return {"is_erased": True}, {"is_erased": is_erased}


run_comparison(compute_results)
