"""Local commands must not wait for the network while the watcher writes a received LFS file.

The LFS server accepts connections and never answers. With --control, it refuses them.
"""

# /// cases
# default = { duration_s = 40, needs = ["git-lfs"], failure = 'got \(..status.: 124' }
# ///

import socket
import time

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

TIMEOUT_S = 15


def compute_results():
    attributes = "*.bin filter=lfs diff=lfs merge=lfs -text\n"
    owner, guest = create_shared_checkouts({".gitattributes": attributes})
    server = socket.create_server(("127.0.0.1", 0))
    guest.run_shell(
        f"git lfs install; git config lfs.url http://127.0.0.1:{server.getsockname()[1]}/lfs; "
        "git config lfs.transfer.maxretries 1"
    )
    if IS_CONTROL:
        server.close()
    guest.start_watcher()
    owner.run_shell("echo weights > model.bin; cdg sync")
    time.sleep(3)
    guest.replace_text("app.py", "compute(3)", "read_cache(3)")
    statuses = {
        command: guest.run_shell(f"timeout {TIMEOUT_S} cdg {command}", check=False).returncode
        for command in ("status", "blame app.py:3")
    }
    sync_directories(owner)
    return ({"status": 0, "blame app.py:3": 0}, "uploaded"), (
        statuses,
        "uploaded" if "read_cache" in owner.read_file("app.py") else "not uploaded",
    )


run_comparison(compute_results)
