"""Replicas with equal deltas have equal files.

Two threads import one file, and a range of it is redacted in the first. One of two replicas of
the second thread then syncs. With --control both do.
"""

# /// cases
# default = { duration_s = 1, failure = '''got 'KEY=Qm7xT2pLw9Rk4ZsB\\n'''' }
# ///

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

    assert read_state("synced") == read_state("offline")
    first.run_shell(f"cdg redact --path settings.py --offset 4 --length {len(SECRET)}; cdg sync")
    version, text = read_state("synced")
    other_version, other_text = read_state("offline", IS_CONTROL)
    assert version == other_version, "the replicas have different deltas"
    return text, other_text


run_comparison(compute_results)
