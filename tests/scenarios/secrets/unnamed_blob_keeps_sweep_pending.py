"""The sweep of a redaction finishes without its command, also if no thread names a blob.

A deleted thread had imported a file with the secret. The control keeps that thread.
"""

# /// cases
# default = { duration_s = 60, failure = 'got ..is_pending.: True, .is_on_disk.: True' }
# ///

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison, wait_until
from support.directories import SECRET, create_repository
from support.local_cluster import Cluster
from support.operations import sum_metric


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    checkout = create_repository("checkout", {"service.env": f"KEY={SECRET}\n"})
    checkout.variables = dict(cluster.variables)
    checkout.run_shell("cdg init --thread shop/old; cdg sync")
    if not IS_CONTROL:
        cluster.run_command("threads", "delete", "shop/old", "--yes")
    cluster.write_messages("shop/own", [SECRET], "store")
    cluster.run_command("redact", "--store", ROOT / "store", "--text", SECRET, "--no-wait")

    def get_state():
        return {
            "is_pending": sum_metric(cluster, "cdg_pending_erasures") > 0,
            "is_on_disk": bool(list_files_containing(cluster.directory, SECRET)),
        }

    wait_until(lambda: not any(get_state().values()), 50, 1)
    return {"is_pending": False, "is_on_disk": False}, get_state()


run_comparison(compute_results)
