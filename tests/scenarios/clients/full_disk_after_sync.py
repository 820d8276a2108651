"""A full disk refuses a write as `storage`, and the same process keeps reading and writes when
space returns.

The trigger is that the previous process on the store ended with a `sync`. --control omits that
sync.
"""

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.stores import fill_file_system, get_outcome, mount_tmpfs, open_replica


def check_promise():
    cluster, disk = Cluster(node_count=1), mount_tmpfs("disk", 8)
    with open_replica("disk/store", cluster) as replica:
        replica.append_message("user", "first")
        if not IS_CONTROL:
            replica.sync()
    filler = fill_file_system(disk)
    replica, saved_texts = open_replica("disk/store", cluster), ["first"]
    for index in range(200):
        error = get_outcome(replica.append_message, "user", f"message {index}")
        if isinstance(error, Exception):
            break
        saved_texts.append(f"message {index}")
    assert isinstance(error, Exception), "200 writes succeeded on a full disk"
    read_result = get_outcome(replica.list_messages)
    filler.unlink()
    with open_replica("disk/store") as reader:
        extra_texts = [
            message["text"]
            for message in reader.list_messages()
            if message["text"] not in saved_texts
        ]
    write_result = get_outcome(replica.append_message, "user", "after space returned")
    is_usable = not isinstance(read_result, Exception) and not isinstance(write_result, Exception)
    is_kept = getattr(error, "kind", None) == "storage" and is_usable and not extra_texts
    return (
        is_kept,
        "a `storage` error, a usable process and no change",
        f"{error!r}, is_usable={is_usable}, failed writes in the store: {extra_texts}",
    )


run_check(check_promise)
