"""After a restore loses a thread and its name is taken, all its checkouts continue under one name
(docs/checkouts.md).

The trigger is a delta without parents that only one checkout has: a redaction (`redaction`), or the
first message of a new RPC store (`message`). --control syncs it to both before the restore.
"""

# /// cases
# message = { duration_s = 8 }
# redaction = { duration_s = 8 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import (
    THREAD,
    create_repository,
    create_shared_checkouts,
    start_cluster,
    sync_directories,
)

# One such delta has the lowest ID in half of the runs.
SECRETS = [f"Qm7xT2pLw9Rk4Z{index:02}" for index in range(12)]


def compute_results(case_name):
    cluster = start_cluster()
    cluster.run_command("backup", ROOT / "backup")
    owner, guest = create_shared_checkouts()
    owner.write_file("keys.txt", "\n".join(SECRETS))
    sync_directories(owner, guest)
    for secret in SECRETS:
        if case_name == "redaction":
            owner.run_shell(f"cdg redact --text {secret}")
        else:
            cluster.write_messages(THREAD, ["the build has passed"])
    sync_directories(owner, *[guest] * IS_CONTROL)
    cluster.restore_backup("restored", ROOT / "backup")
    create_repository("unrelated", {"other.txt": "x\n"}).run_shell(
        f"cdg init --thread {THREAD}; cdg sync"
    )
    sync_directories(owner, guest)
    owner.write_file("later.txt", "later\n")
    sync_directories(owner, guest)
    names = {checkout.read_json("cdg status")["thread"] for checkout in (owner, guest)}
    print(names, guest.read_file("keys.txt")[:16])
    return (1, "later\n"), (len(names), guest.read_file("later.txt"))


run_comparison(compute_results, sys.argv[1])
