"""A thread's new host must treat an object as lost that the previous host has reported as damaged.

One bit of the object changes, so it keeps its size. A failed download makes the host report it.
That host is then killed, which the control omits. A repository has the only copy of the thread.

deletion: `cdg threads delete` without --force must not make that repository prune its copy.
refill: the guide's `cdg sync` in that repository must restore the thread on the cluster.
"""

# /// cases
# deletion = { duration_s = 40, failure = 'got .the prompt is lost' }
# refill = { duration_s = 40, failure = 'got .the prompt is not on the cluster' }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import create_repository, start_cluster
from support.node_faults import generate_hex_text
from support.object_storage import Bucket, wait_for_objects
from support.operations import sum_metric
from support.replicas import RpcError

PROMPT, THREAD = "Raise the rate", "shop/first"


def compute_results():
    bucket, cluster = Bucket(), start_cluster(node_count=3)
    laptop = create_repository("laptop")
    laptop.run_shell(f"cdg init --thread {THREAD}")
    laptop.send_hook("UserPromptSubmit", prompt=PROMPT)
    laptop.run_write_call("rates.txt", generate_hex_text(30_000) + "\n")
    laptop.send_hook("Stop", last_assistant_message="Done.")
    laptop.send_hook("SessionEnd")
    laptop.run_shell("git add -A; git commit -qm rates; cdg sync")
    laptop.run_shell("cdg init --thread shop/second; cdg sync")
    time.sleep(15)  # The search index has the thread, so it does not read the object.
    bucket.write_settings(cluster)
    wait_for_objects(cluster, 1)
    bucket.write_settings(cluster, idle_seconds=604800)
    for key, content in bucket.objects.items():
        bucket.objects[key] = content[:100] + bytes([content[100] ^ 1]) + content[101:]
    assert wait_until(lambda: cluster.get_status().get("balanced")), "the leaders are not balanced"
    assert isinstance(cluster.read_messages(THREAD), RpcError)
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_missing_objects") >= 1)
    if not IS_CONTROL:
        host = cluster.get_status("--thread", THREAD)["host"]
        cluster.kill_nodes(*(node for node, other in cluster.addresses.items() if other == host))
    time.sleep(10)

    if "deletion" in sys.argv:
        print(cluster.run_command("threads", "delete", THREAD, "--yes", check=False))
    print(laptop.run_shell("cdg sync").stdout)
    if "refill" in sys.argv:
        messages = cluster.read_messages(THREAD)
        is_restored = not isinstance(messages, RpcError) and PROMPT in messages
        return "restored", "restored" if is_restored else "the prompt is not on the cluster"
    log = laptop.run_shell(f"cdg init --thread {THREAD}; cdg log --oneline", check=False)
    return "kept", "kept" if PROMPT in log.stdout else "the prompt is lost"


run_comparison(compute_results)
