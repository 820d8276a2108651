"""A redaction completes although a node is removed while it searches its threads.

--control removes no node.
"""

# /// cases
# default = { duration_s = 20 }
# ///

import contextlib
import os
import signal
import subprocess

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison, wait_until
from support.directories import SECRET, create_repository, start_cluster
from support.local_cluster import allocate_address

THREADS = [f"shop/thread-{index}" for index in range(12)]


def compute_results():
    cluster = start_cluster(node_count=3)
    create_repository("redactor").run_shell("cdg init --thread shop/other; cdg sync")
    for index, thread in enumerate(THREADS):
        cluster.write_messages(thread, [SECRET], f"store-{index}")
    directory_option = f"--cluster-dir={cluster.directory}"
    cluster.addresses[4] = allocate_address()
    cluster.run_command("cluster", "add-node", cluster.addresses[4], directory_option)
    cluster.start_nodes(4)
    cluster.require_health()
    process = cluster.start_command("redact", "--text", SECRET, cwd=ROOT / "redactor")

    def pause_worker():
        for node_id, node in cluster.nodes.items():
            command = ["pgrep", "--parent", str(node.pid), "--full", "scan"]
            for process_id in subprocess.run(command, capture_output=True).stdout.split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(process_id), signal.SIGSTOP)
                    paused_workers.append((node_id, int(process_id)))
                    return True
        return False

    paused_workers = []
    require_trigger(wait_until(pause_worker, 60), "no node started a scan")
    node_id, process_id = paused_workers[0]
    if not IS_CONTROL:
        cluster.run_command("cluster", "remove-node", node_id, directory_option)
    os.kill(process_id, signal.SIGCONT)
    stdout, _ = process.communicate(timeout=180)
    unreported = [thread for thread in THREADS if f'"{thread}"' not in stdout]
    placeholders = ["*" * len(SECRET)]
    unredacted = [thread for thread in THREADS if cluster.read_messages(thread) != placeholders]
    return (0, [], []), (process.returncode, unreported, unredacted)


run_comparison(compute_results)
