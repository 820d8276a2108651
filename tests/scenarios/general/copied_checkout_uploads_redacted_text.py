"""An unedited copy of a checkout, made before a redaction, does not bring the text back at its
first sync.

--control syncs the original checkout instead of its copy.
"""

# /// cases
# default = { duration_s = 6 }
# ///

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
    owner, guest = create_shared_checkouts()
    text = f"import os\nKEY = '{SECRET}'\nDEBUG = False\n"
    owner.write_file("settings.py", text)
    sync_directories(owner, guest)
    guest.run_shell("cp -a . ../copy")
    owner.run_shell(
        f"cdg redact --path settings.py --offset {text.index(SECRET)} --length {len(SECRET)}; "
        "cdg sync"
    )
    assert SECRET not in owner.read_file("settings.py"), "the redaction did not erase the text"
    returning = guest if IS_CONTROL else Directory("copy")
    sync_directories(returning, returning)
    time.sleep(3)
    sync_directories(owner)
    texts = {
        "cluster": read_cluster_files(cluster)["settings.py"],
        "owner's disk": owner.read_file("settings.py"),
    }
    return [], [location for location, text in texts.items() if SECRET in text]


run_comparison(compute_results)
