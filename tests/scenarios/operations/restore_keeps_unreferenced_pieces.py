"""On a restored cluster, a redaction must erase the text from every node and from new backups.

The host joins a thread's small entries while a backup is reading that thread's large message.
SIGSTOP holds the backup there. --control lets the join happen before the backup.
"""

import signal
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison
from support.local_cluster import Cluster
from support.restored_secrets import SECRET, THREAD, generate_text, restore_and_redact


def start_paused_backup(cluster):
    """Return a backup process that has read the thread's log, but not all pieces of its large
    message.
    """
    process, path = (
        cluster.start_command("backup", ROOT / "backup"),
        ROOT / "backup/unfinished.jsonl",
    )
    while not (path.exists() and f"t{THREAD}\0p".encode().hex() in path.read_text()):
        require_trigger(process.poll() is None, "the backup ended before the pause")
        time.sleep(0.002)
    process.send_signal(signal.SIGSTOP)
    return process


def measure():
    cluster = Cluster(shard_count=1)
    with cluster.open_replica(THREAD, "alice") as replica:
        replica.call_method("connect")
        for text in [
            generate_text(30_000_000),
            *[f"{SECRET * (index == 0)} {generate_text(1900)}" for index in range(230)],
        ]:
            replica.call_method("append_message", role="tool", text=text)
            replica.call_method("sync")
        backup = None if IS_CONTROL else start_paused_backup(cluster)
    time.sleep(2)  # The end of the last session starts the join.
    backup = backup or start_paused_backup(cluster)
    backup.send_signal(signal.SIGCONT)
    assert backup.wait(60) == 0, backup.stderr.read()
    return restore_and_redact(cluster)


run_comparison(measure)
