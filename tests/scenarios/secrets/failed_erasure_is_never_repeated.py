"""Redacted text leaves the files of a replica at its next successful sync.

The trigger is a client disk that has room for the redaction delta, but not for the rewritten chunk.
Space then returns, and the same process writes, syncs and exits. --control leaves the disk empty.
With the argument `live`, the process only stays connected.
"""

# /// cases
# default = { duration_s = 2 }
# live = { duration_s = 12 }
# ///

import os
import sys

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison, wait_until
from support.local_cluster import Cluster
from support.node_faults import generate_incompressible_text
from support.replicas import RpcError
from support.stores import THREAD, fill_file_system, mount_tmpfs

SECRET = "hunter2-Zq81xWv7Lm"


def compute_results():
    cluster, disk = Cluster(node_count=1), mount_tmpfs("disk", 16)
    with cluster.open_replica(THREAD, "disk/store") as replica:
        text = SECRET.join(generate_incompressible_text(100_000) for _ in range(2))
        replica.call_method("append_message", role="user", text=text)
        replica.call_method("sync")
        assert list_files_containing(disk, SECRET), "the secret is not stored verbatim"
        cluster.read_messages(THREAD, "other")
        cluster.run_command("redact", "--store", ROOT / "other", "--text", SECRET)
        if not IS_CONTROL:
            filler_path = fill_file_system(disk)
            os.truncate(filler_path, filler_path.stat().st_size - 65536)
            try:
                replica.call_method("sync")
                if list_files_containing(disk, SECRET):
                    return "an erasure or an error", "a successful sync that kept the secret"
            except RpcError as error:
                assert str(error).startswith("storage"), error
            filler_path.unlink()
        if "live" in sys.argv:
            replica.call_method("connect")
            wait_until(lambda: not list_files_containing(disk, SECRET), 120, 1)
            return [], list_files_containing(disk, SECRET)
        for _ in range(3):
            replica.call_method("append_message", role="user", text="later")
            replica.call_method("sync")
    return [], list_files_containing(disk, SECRET)


run_comparison(compute_results)
