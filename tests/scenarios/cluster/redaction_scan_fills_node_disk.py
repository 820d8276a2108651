"""`cdg redact --text` must search a thread that is larger than its host's free space, without
filling that disk.

Each node has a disk of 200 MiB, a thread of 105 MiB, and free space above the reserve. --control
uses disks of 600 MiB.
"""

# /// cases
# default = { duration_s = 41 }
# ///

import time

from support.case import IS_CONTROL, ROOT, run_comparison
from support.node_faults import generate_text, get_free_mib, start_cluster
from support.replicas import Replica

SECRET = "made-up-secret-4f9a1c77"


def check_behavior(directory):
    cluster = start_cluster(directory, disk_sizes_mib=[600 if IS_CONTROL else 200] * 3)
    large_replica = Replica(directory / "large-store", "web/large", cluster.variables)
    for index in range(71):
        large_replica.call_method(
            "append_message", role="tool", text=generate_text(2 << 20) if index else SECRET
        )
        large_replica.call_method("sync")
    replica = Replica(directory / "store", "web/current", cluster.variables)
    replica.call_method("append_message", role="user", text=SECRET)
    time.sleep(3)
    cluster.require_health()
    print("free MiB:", [round(get_free_mib(node)) for node in cluster.nodes])

    def count_full_disk_events():
        return sum(
            node.log_path.read_text().count('began","condition":"full_disk"')
            for node in cluster.nodes
        )

    result = cluster.run_command("redact", "--store", replica.store, "--text", SECRET, check=False)
    print(f"cdg redact exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
    event_count = count_full_disk_events()
    time.sleep(20)
    large_replica.call_method("sync")
    actual = {
        "secret erased": large_replica.call_method("list_messages", limit=1)["messages"][0]["text"]
        != SECRET,
        "full disk events in the next 20 s": count_full_disk_events() - event_count,
    }
    return {"secret erased": True, "full disk events in the next 20 s": 0}, actual


run_comparison(check_behavior, ROOT)
