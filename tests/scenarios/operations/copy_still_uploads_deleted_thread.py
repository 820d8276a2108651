"""A deleted thread must not be uploaded again by a copy of its checkout.

The checkout is copied before its first sync. The original syncs, and the thread is deleted.
redactions: the original first redacts four texts offline. restore: a backup from after the
deletion is restored, which passes. --control omits both.
"""

# /// cases
# redactions = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import THREAD, Directory, create_repository, start_cluster

SECRETS = [f"Qm7xT2pLw9Rk4Z{index:02}" for index in range(4)]


def compute_results(case_name):
    cluster = start_cluster()
    owner = create_repository("owner")
    owner.run_shell(f"cdg init --thread {THREAD}")
    owner.write_file("keys.txt", "\n".join(SECRETS))
    owner.run_shell("cdg status; cp -a . ../copy")
    for secret in SECRETS * (case_name == "redactions"):
        owner.run_shell(f"env -u CDG_SERVER cdg redact --thread-only --text {secret}")
    owner.run_shell(f"cdg sync; cdg threads delete {THREAD} --yes")
    if case_name == "restore":
        cluster.run_command("backup", ROOT / "backup")
        cluster.restore_backup("restored", ROOT / "backup")
    Directory("copy").run_shell("cdg sync", check=False)
    return [], [thread["name"] for thread in owner.read_json("cdg threads")["threads"]]


run_comparison(compute_results, None if IS_CONTROL else sys.argv[1])
