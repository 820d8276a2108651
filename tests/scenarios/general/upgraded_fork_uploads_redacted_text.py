"""An unedited fork does not upload redacted text again after an upgrade.

Under the release in the argument, the repository downloads a redaction, and the fork's files are
not updated yet. --control runs `cdg sync` in the fork before the upgrade.
"""

# /// cases
# "0.1" = { duration_s = 9, needs = ["0.1"] }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    Directory,
    create_shared_checkouts,
    read_cluster_files,
    start_cluster,
    sync_directories,
)
from support.releases import select_release, upgrade_cluster


def compute_results():
    select_release(sys.argv[1])
    cluster = start_cluster()
    (owner, guest), fork = create_shared_checkouts(), Directory("fork")
    owner.write_file("settings.py", f"import os\nKEY = '{SECRET}'\nDEBUG = False\n")
    owner.run_shell("cdg fork ../fork; cdg sync")
    time.sleep(3)  # Older files are not read again because of the granularity of their times.
    fork.run_shell("cdg status")
    guest.run_shell(f"cdg sync; cdg redact --text {SECRET}; cdg sync")
    sync_directories(owner, *([fork] if IS_CONTROL else []))
    assert SECRET not in read_cluster_files(cluster, branch="fork")["settings.py"], (
        "the redaction did not erase the text"
    )
    upgrade_cluster(cluster)
    sync_directories(owner, fork, owner)
    time.sleep(5)
    return [], [
        path for path, text in read_cluster_files(cluster, branch="fork").items() if SECRET in text
    ]


run_comparison(compute_results)
