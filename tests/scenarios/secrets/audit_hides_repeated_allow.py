"""An `--allow` that follows its user's last listed event by over a minute has an event of its own.

Bob allows four secrets, 40 s apart by the node's clock. In the control they are 70 s apart.
"""

# /// cases
# default = { duration_s = 15, needs = ["faketime"], failure = 'got 1 events' }
# ///

import json
import os

from support.case import IS_CONTROL, ROOT, run_check, run_checked
from support.local_cluster import Cluster

SECRETS = [f"Qm7xT2pLw9Rk4Zs{index}" for index in range(4)]


def check_events():
    cluster = Cluster(node_count=1, shard_count=2)
    bob_variables = cluster.create_token("bob", "shop=write")
    cluster.write_messages("shop/task", SECRETS, "store")
    arguments = ["redact", "--store", ROOT / "store", "--text"]
    for secret in SECRETS:
        cluster.run_command(*arguments, secret)
    os.environ.update(
        LD_PRELOAD=run_checked("faketime", "now", "printenv", "LD_PRELOAD").strip(),
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )
    for index, secret in enumerate(SECRETS):
        os.environ["FAKETIME"] = f"+{index * (70 if IS_CONTROL else 40)}"
        cluster.kill_nodes()
        cluster.start_nodes(1)
        cluster.require_health()
        cluster.run_command(*arguments, secret, "--allow", variables=bob_variables)
    lines = cluster.run_command("audit", "--json", "--user", "bob").stdout.splitlines()
    event_count = sum(json.loads(line).get("period_ms") == 0 for line in lines)
    return event_count >= 2, "2 or more events in 2 minutes", f"{event_count} events"


run_check(check_events)
