"""The redaction of an indented text does not stall later uploads that have runs of spaces.

The text is a key of 3.6 kB, as it appears in a YAML file. Six threads then upload a table with
padded columns, and another project uploads 100 kB. In the control, the key's first line has no
indentation.
"""

# /// cases
# default = { duration_s = 25, failure = 'got ..tables.: .*unavailable', intermittent = true }
# ///

import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.replicas import RpcError

TABLE = "".join(f"{index:>40}{index * 7:>40}{'ok':>40}\n" for index in range(62_000))
TABLE_THREAD_COUNT = 6
TIMEOUT_MS = 10_000


def upload_message(cluster, thread, text):
    replica = cluster.open_replica(thread)
    replica.call_method("append_message", role="tool", text=text)
    result = replica.try_method("sync", timeout_ms=TIMEOUT_MS)
    return result.kind if isinstance(result, RpcError) else "synced"


def compute_results():
    cluster = Cluster(node_count=1, shard_count=2)
    key = textwrap.indent("\n".join(textwrap.wrap(generate_text(3200), 64)), " " * 8)
    cluster.write_messages("shop/deploy", [f"key: |\n{key}\n"], "store")
    redacted_text = key.lstrip() if IS_CONTROL else key
    cluster.run_command("redact", "--store", ROOT / "store", "--text", redacted_text)

    with ThreadPoolExecutor(TABLE_THREAD_COUNT) as pool:
        uploads = [
            pool.submit(upload_message, cluster, f"shop/report-{index}", TABLE)
            for index in range(TABLE_THREAD_COUNT)
        ]
        time.sleep(4)
        other_result = upload_message(cluster, "billing/other", generate_text(100_000))
    expected = {"tables": {"synced"}, "other_project": "synced"}
    return expected, {"tables": {u.result() for u in uploads}, "other_project": other_result}


run_comparison(compute_results)
