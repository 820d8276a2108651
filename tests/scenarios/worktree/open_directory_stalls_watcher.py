"""After a removal, a watcher must record it although another process has the directory open.

--control starts no such process.
"""

# /// cases
# default = { duration_s = 32 }
# ///

import os

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    owner, guest = create_shared_checkouts({"old.py": "old = 1\n"})
    if not IS_CONTROL:
        os.open(owner.root, os.O_RDONLY)
    owner.start_watcher()

    def read_synced_file(path):
        sync_directories(guest)
        return guest.read_file(path)

    owner.write_file("new.py", "new = 1\n")
    assert wait_until(lambda: read_synced_file("new.py"), 90, 0.5), "the watcher records nothing"
    (owner.root / "old.py").unlink()
    is_removed = wait_until(lambda: read_synced_file("old.py") is None, 30, 0.5)
    return {"is_removed": True}, {"is_removed": is_removed}


run_comparison(compute_results)
