"""An upload whose secret check began before a new fingerprint is served with that secret."""

# /// cases
# default = { duration_s = 15 }
# ///

import threading

from support.case import IS_CONTROL, ROOT, run_comparison
from support.local_cluster import Cluster

EARLIER_SECRET, SECRET = "sk-earlier-0123456789abcdef", "sk-live-fedcba9876543210"
UPLOAD_COUNT = 6
# Its chunk is under 256 KiB when compressed, so it is not uploaded in pieces.
LOG_TEXT = "warning: retrying the request to the package registry\n" * 600_000


def redact_text(cluster, text):
    cluster.run_command("redact", "--store", ROOT / "operator", "--text", text)


def list_leaking_threads():
    cluster = Cluster(shard_count=1)
    cluster.write_messages("p/operator", [EARLIER_SECRET, SECRET], "operator")
    redact_text(cluster, EARLIER_SECRET)
    threads = [f"p/upload{index}" for index in range(UPLOAD_COUNT)]
    writers = [cluster.open_replica(thread) for thread in threads]
    readers = [cluster.open_replica(thread) for thread in threads]
    for writer, reader in zip(writers, readers, strict=True):
        writer.call_method("append_message", role="user", text="run the build")
        writer.call_method("sync")
        reader.call_method("sync")
        writer.call_method("append_message", role="tool", text=f"TOKEN={SECRET}\n{LOG_TEXT}")
    if IS_CONTROL:
        redact_text(cluster, SECRET)
    first_upload, redaction, leaking_threads = threading.Event(), threading.Event(), []

    def upload_and_read(thread, writer, reader):
        writer.call_method("sync")
        first_upload.set()
        redaction.wait()
        # This store lacks the upload, and its sync starts after the redaction has returned.
        reader.call_method("sync")
        if any(SECRET in text for text in reader.list_texts()):
            leaking_threads.append(thread)

    workers = [
        threading.Thread(target=upload_and_read, args=arguments)
        for arguments in zip(threads, writers, readers, strict=True)
    ]
    for worker in workers:
        worker.start()
    first_upload.wait()
    if not IS_CONTROL:
        redact_text(cluster, SECRET)
    redaction.set()
    for worker in workers:
        worker.join()
    return [], sorted(leaking_threads)


run_comparison(list_leaking_threads)
