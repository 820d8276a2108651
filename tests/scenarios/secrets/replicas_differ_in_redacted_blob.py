"""Replicas with equal deltas and equal redactions have equal files.

Two threads import one file. For an offline replica of the second thread, a redaction in the first
and no redaction are twins: it must show the same text in both. After a sync it must equal a new
replica. With `unsynced`, the offline and the new replica must differ in their versions if they
differ in their text. --control omits the redaction.
"""

# /// cases
# default = { duration_s = 1 }
# unsynced = { duration_s = 1, failure = 'got .equal versions with different texts' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, clone_repository, create_repository, start_cluster


def compute_results():
    cluster = start_cluster()
    first = create_repository("first", {"settings.py": f"KEY={SECRET}\n"})
    second = clone_repository(first, "second")
    for checkout in (first, second):
        checkout.run_shell(f"cdg init --thread shop/{checkout.root.name}; cdg sync")

    def read_state(store, should_sync=True):
        with cluster.open_replica("shop/second", store) as replica:
            if should_sync:
                replica.call_method("sync")
            text = replica.call_method("read_file", path="settings.py")["text"]
            return replica.call_method("get_status")["version"], text

    original = read_state("offline")
    expected = original
    if not IS_CONTROL:
        assert read_state("offline") == read_state("twin") == original
        first.run_shell(
            f"cdg redact --path settings.py --offset 4 --length {len(SECRET)}; cdg sync"
        )
        expected = original[0], f"KEY={'*' * len(SECRET)}\n"
    states = [read_state("offline", False), read_state("new"), read_state("offline")]
    if "unsynced" in sys.argv:
        (offline_version, offline_text), (new_version, new_text), _ = states
        has_diverged = offline_version == new_version and offline_text != new_text
        return "one state", "equal versions with different texts" if has_diverged else "one state"
    return [original, expected, expected], states


run_comparison(compute_results)
