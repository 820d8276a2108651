"""A deleted thread must not be uploaded again by a copy of its checkout.

The checkout is copied before its first sync, as by a backup of a laptop that is offline. The
original syncs, and the thread is deleted. --control takes the copy after that sync.
"""

# /// cases
# default = { duration_s = 3 }
# ///

import json
import shutil

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.operations import create_repository, create_user


def compute_results():
    cluster = Cluster()
    run_as_alice = create_user(cluster, "alice")
    checkout, copy = create_repository("checkout", {"a.txt": "one\n"}), ROOT / "copy"
    run_as_alice(checkout, "init", "--thread", "web/task")
    (checkout / "a.txt").write_text("one\nconfidential\n")
    delta = json.loads(run_as_alice(checkout, "blame", "a.txt:2:1", "--json").stdout)["delta"]
    if IS_CONTROL:
        run_as_alice(checkout, "sync")
    shutil.copytree(checkout, copy)
    run_as_alice(checkout, "sync")
    cluster.run_command("threads", "delete", "web/task", "--yes")
    print(run_as_alice(copy, "sync", check=False).stdout)
    names = []
    for thread in json.loads(cluster.run_command("threads", "--json").stdout)["threads"]:
        cluster.run_command("clone", thread["name"], ROOT / "clone")
        if delta in cluster.run_command("blame", "a.txt:2:1", "--json", cwd=ROOT / "clone").stdout:
            names.append(thread["name"])
    return {"threads with the deleted delta": []}, {"threads with the deleted delta": names}


run_comparison(compute_results)
