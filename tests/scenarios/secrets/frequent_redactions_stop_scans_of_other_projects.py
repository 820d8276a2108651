"""Redactions in one project do not delay the erasure of a secret in another.

A script erases a list of leaked keys in project "other", with one `cdg redact --no-wait` after
another. Meanwhile project "shop" redacts one secret with --no-wait. The sweep must erase it in a
thread that nobody downloads. The control runs no script.

typed_copy: a client later types the secret into a live thread of "shop", in two edits. The scan
that follows the upload must erase it.
"""

# /// cases
# default = { duration_s = 45 }
# typed_copy.duration_s = 45
# ///

import sys
import threading
import time

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import SECRET, create_repository, read_cluster_files, start_cluster
from support.operations import list_audit_events

TIMEOUT_S, INTERVAL_S = 40, 0.5


def start_thread(project):
    checkout = create_repository(project)
    checkout.run_shell(f"cdg init --thread {project}/own; cdg sync")
    return checkout


def redact_keys(checkout):
    for index in range(int((TIMEOUT_S + 20) / INTERVAL_S)):
        checkout.run_cdg("redact", "--text", f"leaked-key-{index:06}", "--no-wait")
        time.sleep(INTERVAL_S)


def type_secret(cluster, thread):
    with cluster.open_replica(thread) as replica:
        replica.call_method("create_file", path="key.txt", text=SECRET[:6])
        replica.call_method("sync")
        replica.call_method("edit_file", path="key.txt", splices=[[6, 0, SECRET[6:]]])
        replica.call_method("sync")


def compute_results():
    cluster = start_cluster()
    cluster.write_messages("shop/dormant", [f"Connect with {SECRET}"])
    shop, other = start_thread("shop"), start_thread("other")
    if not IS_CONTROL:
        threading.Thread(target=redact_keys, args=[other], daemon=True).start()
    shop.run_cdg("redact", "--text", SECRET, "--no-wait")

    if "typed_copy" in sys.argv:
        type_secret(cluster, "shop/live")
        is_erased = wait_until(
            lambda: SECRET not in read_cluster_files(cluster, "shop/live")["key.txt"], TIMEOUT_S, 1
        )
        return {"new_replica_has_secret": False}, {"new_replica_has_secret": not is_erased}

    # A download would start a scan of its own, so this reads the audit log.
    def is_redacted():
        events = list_audit_events(cluster, "--thread", "shop/dormant")
        return any(action == "redact" for _, action, _ in events)

    return {"is_redacted": True}, {"is_redacted": wait_until(is_redacted, TIMEOUT_S, 0.5)}


run_comparison(compute_results)
