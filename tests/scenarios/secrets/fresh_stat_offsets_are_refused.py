"""After another thread's redaction has changed the widths of characters, byte offsets from an
earlier read and from a new `stat_file` are twins: their clients send the same sequence of methods.
Both must be refused without a change, and succeed after `read_file`.
With `fresh`, the write with the offsets of the new `stat_file` must succeed at once.

With --control the client has read no text, so a length confirms its offsets.
"""

# /// cases
# default = { duration_s = 2 }
# fresh = { duration_s = 2, failure = 'got \(.out_of_range., False' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.replicas import RpcError
from support.user_checkouts import UserCheckout

TEXT = "für-Jörg-Müller\nlimit = 100\n"


def edit_limit(replica, length):
    """Return the kind of the error, or None, and whether the file has changed."""
    version = replica.call_method("stat_file", path="a.py", unit="utf8")["version"]
    splices, kind = [[length - 4, 3, "250"]], None
    try:
        replica.call_method("edit_file", path="a.py", version=version, unit="utf8", splices=splices)
    except RpcError as error:
        kind = str(error).split(":")[0]
    return kind, replica.call_method("get_status")["version"] != version


def compute_results():
    cluster = Cluster(node_count=1)
    for name in ("one", "two"):
        checkout = UserCheckout(name, cluster.variables, {"a.py": TEXT + "# padding\n"})
        checkout.run_shell(f"cdg init --thread web/{name} && cdg sync")
    with cluster.open_replica("web/one") as stale, cluster.open_replica("web/one") as fresh:
        for replica in (stale, fresh):
            replica.call_method("sync")
            if not IS_CONTROL:
                replica.call_method("read_files")
        checkout.run_shell("cdg redact --path a.py --offset 0 --length 15 && cdg sync")
        for replica in (stale, fresh):
            replica.call_method("sync")
        if IS_CONTROL or "fresh" in sys.argv:
            return (None, True), edit_limit(fresh, len(TEXT))
        outcomes = [edit_limit(stale, len(TEXT.encode())), edit_limit(fresh, len(TEXT))]
        for replica in (stale, fresh):
            replica.call_method("read_file", path="a.py")
            outcomes.append(edit_limit(replica, len(TEXT)))
    return [("out_of_range", False)] * 2 + [(None, True)] * 2, outcomes


run_comparison(compute_results)
