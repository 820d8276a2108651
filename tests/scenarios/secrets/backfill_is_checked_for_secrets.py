"""No replica receives a redacted secret from the backfill of a message's text after a restore.

A store with pending text returns the deltas to the restored cluster. The secret is then redacted
from another thread, and the author's store returns the text. --control omits the redaction, so
the reader must receive the secret.
"""

# /// cases
# default = { duration_s = 20 }
# ///

import random

from support.case import IS_CONTROL, ROOT, require_trigger, run_comparison
from support.directories import SECRET, THREAD
from support.local_cluster import Cluster
from support.pending_text import (
    append_large_messages,
    download_files_first,
    read_message,
)

PREFIX = random.Random(0).randbytes(100_000).hex()


def compute_results():
    cluster = Cluster(node_count=1)
    cluster.write_messages("shop/other", [SECRET], "carol")
    cluster.run_command("backup", ROOT / "backup")
    with cluster.open_replica(THREAD, "alice") as alice:
        append_large_messages(alice)
        message = alice.call_method("append_message", role="user", text=PREFIX + SECRET)["message"]
        append_large_messages(alice)
    download_files_first(cluster, "bob")
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    with cluster.open_replica(THREAD, "bob") as bob:
        bob.call_method("sync", until="files")

    with cluster.open_replica(THREAD) as reader:
        reader.call_method("sync", until="files")
        require_trigger(
            read_message(reader, message) == "unavailable",
            "the message needs no backfill",
        )
        if not IS_CONTROL:
            # The command exits with status 1, because it cannot search the missing text.
            result = cluster.run_command(
                "redact", "--store", ROOT / "carol", "--text", SECRET, check=False
            )
            assert "erases the text in later uploads" in result.stderr, result.stderr
        with cluster.open_replica(THREAD, "alice") as alice:
            alice.call_method("sync")
            text = read_message(reader, message, timeout_ms=60000)
    return SECRET if IS_CONTROL else "*" * len(SECRET), text.removeprefix(PREFIX)


run_comparison(compute_results)
