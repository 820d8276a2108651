"""A download must resume after a cut. The link carries 200 kB/s, and its connections are cut
every 4 s.

messages: `sync` until files, and then `list_messages` of 40 messages, 3.1 MB in all. --control:
the connections are not cut.
"""

import random
import sys
import threading
import time

from support.case import IS_CONTROL, ROOT, run_check
from support.network_cluster import Checkout, Cluster, Replica
from support.network_paths import generate_text, start_flapping_link, start_thread

THREAD, MAX_RECEIVED_MB = "shop/task", 7


def check_behavior(directory):
    cluster, results = Cluster(directory), []
    if "blob" in sys.argv:
        author = start_thread(directory / "author", cluster, THREAD, {"a.txt": "text\n"})
        (author.directory / "image.bin").write_bytes(random.randbytes(2_000_000))
        (author.directory / "data.txt").write_text(generate_text(2_000_000))
        author.run_command("sync")
    else:
        author = Replica(directory / "author", THREAD, cluster.variables)
        for index in range(40):
            author.call_method("append_message", role="tool", text=generate_text(100_000, index))
            author.call_method("sync")
        author.kill_process()
    variables, proxies = start_flapping_link(cluster, 200_000, None if IS_CONTROL else 4)

    def download_thread():
        if "blob" in sys.argv:
            results.append(Checkout(directory, variables).run_command("clone", THREAD, "copy"))
        else:
            reader = Replica(directory / "reader", THREAD, variables)
            reader.call_method("sync", until="files")
            results.append(reader.call_method("list_messages"))

    download, start_time = threading.Thread(target=download_thread, daemon=True), time.monotonic()
    download.start()
    download.join(45)
    received_mb = sum(proxy.byte_counts["down"] for proxy in proxies) / 1e6
    return (
        results and received_mb < MAX_RECEIVED_MB,
        f"the download to finish with under {MAX_RECEIVED_MB} MB, twice its size",
        f"{'finished' if results else 'unfinished'} after {time.monotonic() - start_time:.0f} "
        f"s and {received_mb:.1f} MB",
    )


run_check(check_behavior, ROOT)
