"""The redaction of a long text does not withhold the project's other threads for long.

Four threads have 100,000 keystrokes each, and an older one has a single message. None contains
the text, which has 48 kB. In the control it has 48 bytes.
"""

# /// cases
# default = { duration_s = 30, failure = 'got ..typed.: .*unavailable', intermittent = true }
# ///

import random
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster
from support.node_faults import generate_text
from support.replicas import RpcError

TYPED_THREADS = [f"shop/typed-{index}" for index in range(4)]
PASSAGE_COUNT, PASSAGE_LENGTH = 100, 1000
SECRET_BYTES = 48 if IS_CONTROL else 48_000
TIMEOUT_MS = 20_000


def type_passages(cluster, thread):
    with cluster.open_replica(thread) as replica:
        text = "".join(f"line {index}\n" for index in range(10_000))
        replica.call_method("create_file", path="main.txt", text=text)
        for _ in range(PASSAGE_COUNT):
            start = random.randrange(len(text))
            offsets = range(start, start + PASSAGE_LENGTH)
            splices = [[offset, 0, random.choice("abcdefgh ")] for offset in offsets]
            replica.call_method("edit_file", path="main.txt", splices=splices)
        replica.call_method("sync")


def download_thread(cluster, thread):
    result = cluster.open_replica(thread).try_method("sync", timeout_ms=TIMEOUT_MS)
    return result.kind if isinstance(result, RpcError) else "synced"


def compute_results():
    cluster = Cluster(node_count=1, shard_count=1)
    cluster.write_messages("shop/small", ["Rename the invoice table"])
    secret = generate_text(SECRET_BYTES)
    cluster.write_messages("shop/leak", [f"The customer export is {secret}"], "store")
    for thread in TYPED_THREADS:
        type_passages(cluster, thread)
    cluster.run_command("redact", "--store", ROOT / "store", "--text", secret, "--no-wait")

    with ThreadPoolExecutor(len(TYPED_THREADS)) as pool:
        downloads = [pool.submit(download_thread, cluster, thread) for thread in TYPED_THREADS]
        time.sleep(3)
        small_result = download_thread(cluster, "shop/small")
    expected = {"typed": {"synced"}, "small": "synced"}
    return expected, {"typed": {d.result() for d in downloads}, "small": small_result}


run_comparison(compute_results)
