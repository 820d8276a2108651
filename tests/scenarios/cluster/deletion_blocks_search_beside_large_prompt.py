"""Searches keep answering when a thread is deleted while the index writes a large thread.

Another project has a prompt of 60 MiB. The control deletes no thread.
"""

# /// cases
# default = { duration_s = 50, failure = 'got .*shards that did not answer', intermittent = true }
# ///

import itertools
import time

from support.case import IS_CONTROL, run_comparison
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.operations import read_metrics
from support.searches import wait_for_search_result

TIMEOUT_S = 120


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    cluster.write_messages("billing/small", ["Rename the invoice table"])
    assert wait_for_search_result(cluster, "invoice", 30), "the small thread is not indexed"
    cluster.write_messages("shop/dump", [f"Decode this dump: {generate_text(60 << 20)}"])

    warnings, deadline = [], time.monotonic() + TIMEOUT_S
    for index in itertools.count():
        time.sleep(1)
        cluster.write_messages(f"scratch/{index}", ["Hello"])
        if not IS_CONTROL:
            cluster.run_command("threads", "delete", f"scratch/{index}", "--yes")
        result = cluster.run_command("search", "invoice", "--prefix", "billing/")
        if "invoice" not in result.stdout:
            warnings.append(result.stderr.strip())
        pending = cluster.run_command("search", "dump", "--prefix", "shop/", check=False).stderr
        if warnings or not pending or time.monotonic() > deadline:
            break
    assert read_metrics(cluster, 1)["cdg_index_restarts_total"] == 0, "the index worker has exited"
    return {"empty_searches": []}, {"empty_searches": warnings}


run_comparison(compute_results)
