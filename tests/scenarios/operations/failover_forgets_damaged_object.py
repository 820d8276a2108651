"""A thread's new host must treat an object as lost that the previous host has reported as damaged.

One bit of the object changes, so it keeps its size. A failed download makes the host report it.
That host is then killed, which the control omits. A repository has the only copy of the thread.

deletion: `cdg threads delete` without --force must not make that repository prune its copy.
refill: the guide's `cdg sync` in that repository must restore the thread on the cluster.
restart: as deletion, but directly after a restart of all nodes.
repair: the operator copies the intact object back and restarts, so a deletion needs no --force.
"""

# /// cases
# deletion = { duration_s = 40 }
# refill = { duration_s = 40 }
# restart = { duration_s = 40 }
# repair = { duration_s = 40 }
# ///

import sys
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import create_repository, start_cluster
from support.node_faults import generate_hex_text
from support.object_storage import Bucket, wait_for_objects
from support.operations import restart_cluster, sum_metric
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
    intact_objects = dict(bucket.objects)
    for key, content in intact_objects.items():
        bucket.objects[key] = content[:100] + bytes([content[100] ^ 1]) + content[101:]
    assert wait_until(lambda: cluster.get_status().get("balanced")), "the leaders are not balanced"
    assert isinstance(cluster.read_messages(THREAD), RpcError)
    assert wait_until(lambda: sum_metric(cluster, "cdg_archive_missing_objects") >= 1)
    is_restart = "repair" in sys.argv or "restart" in sys.argv
    if not IS_CONTROL and not is_restart:
        host = cluster.get_status("--thread", THREAD)["host"]
        cluster.kill_nodes(*(node for node, other in cluster.addresses.items() if other == host))
    if "repair" in sys.argv:
        bucket.objects.update(intact_objects)
    if "repair" in sys.argv or (is_restart and not IS_CONTROL):
        restart_cluster(cluster)
    else:
        time.sleep(10)

    if "repair" in sys.argv:
        command = ["threads", "delete", THREAD, "--yes"]
        is_deleted = wait_until(lambda: cluster.run_command(*command, check=False).returncode == 0)
        return "deleted", "deleted" if is_deleted else "the deletion is refused"
    if "refill" not in sys.argv:
        print(cluster.run_command("threads", "delete", THREAD, "--yes", check=False))
    print(laptop.run_shell("cdg sync").stdout)
    if "refill" in sys.argv:
        messages = cluster.read_messages(THREAD)
        is_restored = not isinstance(messages, RpcError) and PROMPT in messages
        return "restored", "restored" if is_restored else "the prompt is not on the cluster"
    log = laptop.run_shell(f"cdg init --thread {THREAD}; cdg log --oneline", check=False)
    return "kept", "kept" if PROMPT in log.stdout else "the prompt is lost"


run_comparison(compute_results)
