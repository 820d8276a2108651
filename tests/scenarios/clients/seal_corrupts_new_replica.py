"""A store that downloads a valid thread keeps its own later saves.

Four agents stream messages in their own stores, and sync. A new store downloads the thread and
saves 600 KB. There is no fault. The trigger is that the messages are short; with --control each
has 40 characters.
"""

import multiprocessing
import os

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.stores import THREAD, get_outcome, mount_tmpfs, open_replica

AGENT_COUNT, MESSAGE_COUNT = 4, 37_000
TEXT = "test passed".ljust(40 if IS_CONTROL else 0, ".")


def stream_messages(cluster, store):
    with cluster.open_replica(THREAD, store) as replica:
        for _ in range(MESSAGE_COUNT):
            message = replica.call_method("append_message", role="tool", text="")["message"]
            replica.call_method("extend_message", message=message, text=TEXT)
        replica.call_method("sync")


def check_promise():
    cluster = Cluster(node_count=1)
    mount_tmpfs("agents", 256)  # Only for speed.
    agents = [
        multiprocessing.Process(target=stream_messages, args=(cluster, f"agents/{index}"))
        for index in range(AGENT_COUNT)
    ]
    for agent in agents:
        agent.start()
    for agent in agents:
        agent.join()
        assert agent.exitcode == 0, f"an agent exited with status {agent.exitcode}"

    expected = {"notes.txt": "saved and not yet synced"}
    with open_replica("store", cluster) as replica:
        replica.sync()
        replica.create_file("notes.txt", expected["notes.txt"])
        for _ in range(300):
            replica.append_message("user", os.urandom(1000).hex())
    with open_replica("store", cluster) as replica:
        files, report = get_outcome(replica.read_files), get_outcome(replica.sync)
    print("sync:", repr(report))
    return (
        files == expected and not isinstance(report, Exception),
        f"{expected} and a successful sync",
        repr(files),
    )


run_check(check_promise)
