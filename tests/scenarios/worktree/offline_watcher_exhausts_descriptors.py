"""A watcher that cannot upload must keep running, however many conversations are waiting.

An enabled repository has 50 short conversations while the cluster is unreachable. The open file
limit is 256; at 1,024 it takes about 155 conversations. With --control, the cluster keeps running.
"""

# /// cases
# default = { duration_s = 40, failure = 'got .*Too many open files' }
# ///

import resource
import subprocess
import time

from support.case import CDG, IS_CONTROL, ROOT, run_check, wait_until
from support.conversations import Checkout, Session
from support.local_cluster import Cluster

CONVERSATION_COUNT, OPEN_FILE_LIMIT = 50, 256


def check_behavior():
    cluster = Cluster(node_count=1, shard_count=2)
    checkout = Checkout("shop", {"app.py": "start = 0\n"}, cluster=cluster)
    checkout.enable_recording()
    checkout.run_shell("cdg init --thread shop/first; cdg sync")
    if not IS_CONTROL:
        cluster.kill_nodes()
    log_path = ROOT / "watcher.log"
    watcher = subprocess.Popen(
        [CDG, "watch"],
        cwd=checkout.root,
        env=checkout.variables,
        stdout=log_path.open("w"),
        stderr=subprocess.STDOUT,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, 4096)),
    )
    assert wait_until(lambda: checkout.run_json("status")["watching"]), "the watcher did not start"
    for index in range(CONVERSATION_COUNT):
        session = Session(checkout)
        session.submit_prompt(f"Add line {index}")
        session.run_write(f"file{index}.py", f"value = {index}\n")
        session.end_session()
        time.sleep(0.4)  # Exceeds the interval at which the watcher looks for a new thread.
        if watcher.poll() is not None:
            break
    lines = log_path.read_text().splitlines()
    errors = [line for line in lines if "Too many open files" in line]
    return (
        watcher.poll() is None and not errors,
        f"a running watcher without descriptor errors after {CONVERSATION_COUNT} conversations",
        f"exit status {watcher.poll()} after {index + 1}, with the errors {errors[-1:]}",
    )


run_check(check_behavior)
