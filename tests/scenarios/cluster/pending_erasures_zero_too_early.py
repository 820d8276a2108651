"""When `cdg redact` has returned and every node reports `cdg_pending_erasures 0`, no node's
files may hold the text.

The text is in a 40 MiB tool result and in a short message. --control omits the tool result, and
waits 3 s.
"""

import signal
import time

from support.case import (
    IS_CONTROL,
    ROOT,
    list_files_containing,
    require_trigger,
    run_comparison,
    wait_until,
)
from support.network_cluster import Replica
from support.node_faults import (
    generate_incompressible_text,
    generate_text,
    get_metrics,
    start_cluster,
)

SECRET = "q7Zk2vXw9LmT4pRb"


def check_behavior(directory):
    cluster = start_cluster(directory)
    replica = Replica(directory / "store", "web/task", cluster.variables)
    for text in ([] if IS_CONTROL else [generate_text(40 << 20) + SECRET]) + [
        generate_incompressible_text(8000) + SECRET
    ]:
        replica.call_method("append_message", role="tool", text=text)
        replica.call_method("sync")
    require_trigger(
        list_files_containing(cluster.directory, SECRET),
        "the text is compressed in the nodes' files",
    )
    cluster.run_command("redact", "--store", replica.store, "--text", SECRET, check=True)
    time.sleep(3 if IS_CONTROL else 0)
    assert wait_until(
        lambda: not any(get_metrics(node)["cdg_pending_erasures"] for node in cluster.nodes),
        60,
        0.01,
    )
    for node in cluster.nodes:
        node.process.send_signal(
            signal.SIGSTOP
        )  # Keeps the files as they were when the metric was read.
    paths = list_files_containing(cluster.directory, SECRET)
    print([path.removeprefix(str(cluster.directory)) for path in paths])
    return "0 files hold the text", f"{len(paths)} files hold the text"


run_comparison(check_behavior, ROOT)
