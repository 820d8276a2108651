"""A node must relay to each host after two pods have returned with each other's IP addresses.

One supplied certificate names every pod, as docs/guides/kubernetes.md requires. The names resolve
to the new addresses before the pods start. --control keeps the addresses.
"""

# /// cases
# default.duration_s = 55
# default.needs = ["openssl", "setpriv"]
# default.failure = 'got \(True, True, .*unavailable'
# ///

import time

from support.case import IS_CONTROL, run_comparison
from support.certificates import create_authority
from support.stateful_set import StatefulSet, write_hosts_file


def compare_messages():
    cluster = StatefulSet(create_authority("authority"))
    entry_pod, *replaced_pods = cluster.pods
    threads = [cluster.select_thread(pod) for pod in replaced_pods]
    for thread in threads:
        cluster.write_messages(thread, ["first"])
    for pod in replaced_pods:
        pod.stop_process()
    time.sleep(5)
    if not IS_CONTROL:
        replaced_pods[0].host, replaced_pods[1].host = replaced_pods[1].host, replaced_pods[0].host
    cluster.publish_names()
    for pod in replaced_pods:
        pod.start_process()
    time.sleep(25)
    is_healthy = cluster.is_healthy()
    # Like a client behind the service, this one resolves no other pod.
    write_hosts_file(cluster.hosts_path, {entry_pod.name: entry_pod.host.ip})
    variables = {"CDG_SERVER": entry_pod.address}
    return (
        (True, True, [["first"], ["first"]]),
        (
            is_healthy,
            entry_pod.is_ready(),
            [cluster.read_messages(thread, variables=variables) for thread in threads],
        ),
    )


run_comparison(compare_messages)
