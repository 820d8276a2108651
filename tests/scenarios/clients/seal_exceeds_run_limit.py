"""Saved deltas stay readable and can be uploaded, however they were saved.

One process streams many messages, each as `append_message` and one `extend_message`. There is no
fault. The trigger is that the messages are short; with --control each has 40 characters. The
store is on tmpfs only for speed.
"""

from support import local_cluster
from support.case import IS_CONTROL, ROOT, run_check
from support.local_cluster import Cluster
from support.stores import THREAD, get_outcome, mount_tmpfs, open_replica

MESSAGE_COUNT, CHECK_INTERVAL = 280_000, 20_000
TEXT = "test passed".ljust(40, ".") if IS_CONTROL else "ok"


def read_in_new_process():
    with open_replica("disk/store") as replica:
        return get_outcome(replica.read_files)


def check_promise():
    mount_tmpfs("disk", 256)
    writer = local_cluster.Replica(ROOT / "disk/store", THREAD, {"CDG_AUTHOR": "agent"})
    expected = {"notes.txt": "saved and not yet synced"}
    writer.call_method("create_file", path="notes.txt", text=expected["notes.txt"])
    for message_count in range(1, MESSAGE_COUNT + 1):
        message = writer.call_method("append_message", role="tool", text="")["message"]
        writer.call_method("extend_message", message=message, text=TEXT)
        if message_count % CHECK_INTERVAL == 0 and (files := read_in_new_process()) != expected:
            break
    with open_replica("disk/store", Cluster(node_count=1)) as replica:
        report = get_outcome(replica.sync)
    print("sync:", repr(report))
    return (
        files == expected and not isinstance(report, Exception),
        f"{expected} and a successful sync",
        f"{files!r} after {message_count} messages",
    )


run_check(check_promise)
