"""An unedited fork does not upload redacted text again after its file index is rebuilt.

The repository has downloaded a redaction, and the fork's files are not updated yet. Argument:
`moved` (both directories are copied and the originals removed, as by a move to another disk) or
`database` (capture.sqlite is deleted). --control does neither.
"""

# /// cases
# database = { duration_s = 5 }
# moved = { duration_s = 5 }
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


def compute_results():
    cluster = start_cluster()
    (owner, guest), fork = create_shared_checkouts(), Directory("fork")
    text = f"import os\nKEY = '{SECRET}'\nDEBUG = False\n"
    owner.write_file("settings.py", text)
    owner.run_shell("cdg fork ../fork; cdg sync")
    guest.run_shell(
        f"cdg sync; cdg redact --path settings.py --offset {text.index(SECRET)} --length "
        f"{len(SECRET)}"
    )
    owner.run_shell("cdg sync")
    assert SECRET not in read_cluster_files(cluster, branch="fork")["settings.py"], (
        "the redaction did not erase the text"
    )
    if not IS_CONTROL and "moved" in sys.argv:
        Directory(".").run_shell("mkdir disk; cp -a owner fork disk; rm -rf owner fork")
        owner, fork = Directory("disk/owner"), Directory("disk/fork")
    elif not IS_CONTROL:
        owner.run_shell("find .git/cdg -name 'capture.sqlite*' -delete")
    sync_directories(owner, fork, owner)
    time.sleep(3)
    return [], [
        path for path, text in read_cluster_files(cluster, branch="fork").items() if SECRET in text
    ]


run_comparison(compute_results)
