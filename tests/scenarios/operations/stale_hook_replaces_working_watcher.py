"""A hook with an expired token must not replace a watcher whose settings work.

Two agents run in one repository, and the older one still has an expired CDG_TOKEN. `outage`: its
hook fires during a short outage. `deleted`: an unrelated earlier thread with an unsynced edit was
deleted. --control omits the outage or the deletion.
"""

# /// cases
# deleted = { duration_s = 20 }
# outage = { duration_s = 20 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.user_checkouts import UserCheckout

TEXT = "typed by a person\n"


def compute_results():
    trigger, cluster = None if IS_CONTROL else sys.argv[1], Cluster()
    variables = cluster.variables | cluster.create_token("alice", "web=write")
    arguments = ("--user", "alice", "--role", "web=write", "--expires-in", "1s")
    expired_token = cluster.run_command("token", "create", *arguments).stdout.strip()
    checkout = UserCheckout("alice", variables, {"a.txt": "a\n"})
    checkout.run_shell("cdg enable --project web && cdg init --thread web/one && cdg sync")
    if trigger == "deleted":
        cluster.run_command("threads", "delete", "web/one", "--yes")
    checkout.run_shell("echo b >> a.txt && cdg init --thread web/two")
    checkout.send_hook("UserPromptSubmit", prompt="first")
    time.sleep(3)
    if trigger == "outage":
        cluster.kill_nodes()
        time.sleep(4)
    checkout.variables["CDG_TOKEN"], checkout.session = expired_token, "older"
    checkout.send_hook("UserPromptSubmit", prompt="second")
    checkout.send_hook("Stop")
    time.sleep(4)
    if trigger == "outage":
        cluster.start_nodes(1, 2, 3)
        cluster.require_health()
    checkout.write_file("a.txt", TEXT)

    def read_cluster_file():
        with cluster.open_replica("web/two") as replica:
            replica.call_method("sync")
            return replica.call_method("read_file", path="a.txt")["text"]

    wait_until(lambda: read_cluster_file() == TEXT, 30, 1)
    print(checkout.run_cdg("status").stdout)
    return TEXT, read_cluster_file()


run_comparison(compute_results)
