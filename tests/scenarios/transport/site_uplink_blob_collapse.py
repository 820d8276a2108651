"""Blob uploads that share the slow uplink of a site node must use it for new pieces, and must
not fail while it carries them.

without loss or outage. After 150 s the uploads are finished on a direct, fast route, which shows
how much of them the cluster had stored. --control: the clients share the same uplink, but dial
the members.
"""

import json
import random
import subprocess
import sys
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Checkout, Cluster
from support.network_paths import (
    get_memory_mib,
    get_traffic_mb,
    limit_upload,
    start_site_node,
    start_thread,
)

CLIENT_COUNT, RATE_KBIT, FILE_MB, DURATION_S = [
    int(argument) for argument in sys.argv[1:] if argument.isdigit()
] or [12, 2000, 12, 150]


def check_behavior(directory):
    cluster = Cluster(directory)
    site = start_site_node(cluster)
    variables = {"CDG_TOKEN": cluster.create_token("alice", "shop=write")} | (
        {} if IS_CONTROL else {"CDG_SERVER": site.address}
    )
    checkouts = [
        start_thread(
            directory / f"client-{index}", cluster, f"shop/task-{index}", {"a.txt": "text\n"}, site
        )
        for index in range(CLIENT_COUNT)
    ]
    for index, checkout in enumerate(checkouts):
        checkout.environment |= variables
        checkout.run_command("sync")
        (checkout.directory / "model.bin").write_bytes(
            random.Random(index).randbytes(FILE_MB * 10**6)
        )
    limit_upload(site, f"{RATE_KBIT}kbit")
    start_mb, start_mib = get_traffic_mb(site)[0], get_memory_mib(site.process)
    syncs = [
        subprocess.Popen(
            [*checkout.prefix, "sync"],
            cwd=checkout.directory,
            env=checkout.environment,
            stdout=subprocess.DEVNULL,
        )
        for checkout in checkouts
    ]
    time.sleep(DURATION_S)
    sent_mb, end_mib = get_traffic_mb(site)[0] - start_mb, get_memory_mib(site.process)
    failure_count = sum(bool(sync.poll()) for sync in syncs)
    for process in [*syncs, site.process]:
        process.kill()
        process.wait()
    reports = [
        json.loads(
            Checkout(checkout.directory, cluster.variables).run_command("sync", "--json").stdout
        )
        for checkout in checkouts
    ]
    stored_mb = CLIENT_COUNT * FILE_MB - sum(report["bytes_sent"] for report in reports) / 1e6
    return (
        failure_count == 0 and stored_mb >= 0.6 * sent_mb,
        "no failed sync, and at least 60% of the uplink's bytes stored as new pieces",
        f"{failure_count} of {CLIENT_COUNT} syncs failed, {stored_mb:.1f} of {sent_mb:.1f} MB "
        f"stored, site node memory from {start_mib} to {end_mib} MiB",
    )


run_check(check_behavior, ROOT)
