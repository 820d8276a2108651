"""Users must sync, or the status must show a problem, while a node cannot dial its own address.

Clients and peers reach the node. With no_hairpin, only its own packets to that address are dropped,
as behind a NAT. With late_name, a new pod's resolver still has the previous IP address of its own
name. --control lets the node reach itself.
"""

# /// cases
# no_hairpin.duration_s = 40
# no_hairpin.needs = ["nft", "setpriv"]
# no_hairpin.failure = 'got sync: unavailable.*status --check: 0'
# late_name.duration_s = 35
# late_name.needs = ["setpriv"]
# late_name.failure = 'got sync: unavailable.*status --check: 0'
# ///

import sys
import time

from support.case import IS_CONTROL, run_check, run_checked
from support.stateful_set import StatefulSet, write_hosts_file

RULES = (
    "add table ip hairpin; add chain ip hairpin output { type filter hook output priority 0; }; "
    "add rule ip hairpin output ip daddr %s drop"
)


def check_health():
    cluster = StatefulSet()
    pod, user = cluster.pods[1], cluster.create_token("alice", "web=write")
    thread, other_pods = cluster.select_thread(pod), [cluster.pods[0], cluster.pods[2]]
    cluster.write_messages(thread, ["first"])
    if "late_name" in sys.argv:
        previous_records = {each.name: each.host.ip for each in cluster.pods}
        cluster.delete_pod(pod)
        if not IS_CONTROL:
            write_hosts_file(pod.hosts_path, previous_records)
        pod.start_process()
    elif not IS_CONTROL:
        run_checked(*pod.host.prefix, "nft", RULES % pod.host.ip)
    time.sleep(20)
    servers = ",".join(other.address for other in other_pods)
    texts = cluster.read_messages(thread, variables=user | {"CDG_SERVER": servers})
    result = cluster.run_command("cluster", "status", "--check", check=False)
    conditions = [node["conditions"] for node in cluster.get_status()["nodes"]]
    return (
        texts == ["first"] or (result.returncode == 1 and not pod.is_ready()),
        "a sync, or an unhealthy status and a node that is not ready",
        f"sync: {texts}, status --check: {result.returncode}, conditions: {conditions}, "
        f"ready: {pod.is_ready()}",
    )


run_check(check_health)
