"""`cdg threads` "lists them with their size and last activity", also after the migration from
release 0.1.

--control upgrades from release 0.2.
"""

import json
import os

from support.case import IS_CONTROL, run_comparison, wait_until
from support.local_cluster import Cluster
from support.releases import select_release, upgrade_cluster


def measure():
    select_release("0.2" if IS_CONTROL else "0.1")
    cluster = Cluster()
    cluster.write_messages("web/task", [os.urandom(1 << 20).hex()])
    upgrade_cluster(cluster)
    assert len(cluster.read_messages("web/task")) == 1

    def read_size():
        return json.loads(cluster.run_command("threads", "--json").stdout)["threads"][0][
            "byte_count"
        ]

    has_size = wait_until(lambda: read_size() >= 1 << 20, 15)
    print(cluster.run_command("threads").stdout)
    return "at least 1 MiB", "at least 1 MiB" if has_size else f"{read_size()} bytes"


run_comparison(measure)
