"""After a restore, the user who uploaded an agent's messages uploads their text again.

The agent's author name is `claude`, and the token's user is alice. One message had a secret
redacted. After the restore, bob's files-first replica syncs before alice's. --control lets alice
sync first.
"""

import os

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET, THREAD, start_cluster
from support.pending_text import download_files_first, read_message


def compute_results():
    cluster = start_cluster()
    alice, bob = (
        cluster.create_token("alice", "shop=write") | {"CDG_AUTHOR": "claude"},
        cluster.create_token("bob", "shop=write"),
    )
    cluster.run_command("backup", ROOT / "backup")
    with cluster.open_replica(THREAD, "alice", alice) as replica:
        texts = [
            f"{os.urandom(500_000).hex()} {SECRET if index % 2 else ''}" for index in range(30)
        ]
        messages = [
            replica.call_method("append_message", role="assistant", text=text)["message"]
            for text in texts
        ]
        replica.call_method("sync")
    download_files_first(cluster, "bob", bob)
    cluster.run_command(
        "redact",
        "--store",
        ROOT / "alice",
        "--text",
        SECRET,
        variables=alice | {"CDG_AUTHOR": "alice"},
    )
    cluster = cluster.restore_backup("restored", ROOT / "backup")
    for store, variables in [("alice", alice), ("bob", bob), ("alice", alice), ("alice", alice)][
        0 if IS_CONTROL else 1 :
    ]:
        with cluster.open_replica(THREAD, store, variables) as replica:
            replica.call_method("sync")
            assert replica.call_method("get_status")["unacknowledged_count"] == 0
    with cluster.open_replica(THREAD) as replica:
        replica.call_method("sync")
        unavailable_count = [read_message(replica, message, 300) for message in messages].count(
            "unavailable"
        )
    return "0 of 30 messages unavailable", f"{unavailable_count} of 30 messages unavailable"


run_comparison(compute_results)
