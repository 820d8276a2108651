"""After `watermark` is deleted, the next sync brings back whatever was acknowledged.

The trigger is one flipped bit in the log of a repository's shared blob store. --control flips
none.
"""

import os

from support.case import IS_CONTROL, run_check
from support.local_cluster import Cluster
from support.stores import THREAD, create_repository, run_cdg

CONTENT = b"\xffacknowledged image"


def check_promise():
    os.environ.update(Cluster(node_count=1).variables)
    repository = create_repository("repository", {"a.txt": b"text\n"})
    run_cdg("init", "--thread", THREAD, cwd=repository, check=True)
    run_cdg("sync", cwd=repository, check=True)
    (repository / "image.bin").write_bytes(CONTENT)
    run_cdg("sync", cwd=repository, check=True)
    (repository / "image.bin").write_bytes(CONTENT + b" 2")
    run_cdg("sync", cwd=repository, check=True)

    blob_store = repository / ".git/cdg/blobs"
    if not IS_CONTROL:
        log_path = max(blob_store.glob("*.log"))
        log_bytes = bytearray(log_path.read_bytes())
        log_bytes[log_bytes.index(CONTENT + b" 2")] ^= 1
        log_path.write_bytes(log_bytes)
        print("status:", run_cdg("status", cwd=repository).stderr.strip())
    (blob_store / "watermark").unlink(missing_ok=True)
    statuses = {
        command: run_cdg(command, cwd=repository).returncode
        for command in ("sync", "verify", "status")
    }
    result, fork = (
        run_cdg("show", "HEAD:image.bin", cwd=repository, encoding="latin-1"),
        run_cdg("fork", "subagent", cwd=repository),
    )
    print("fork:", fork.returncode, fork.stderr.strip())
    return (
        result.stdout.encode("latin-1") == CONTENT + b" 2",
        "the acknowledged content of image.bin",
        f"{(result.stderr or result.stdout).strip()!r}, after exit statuses {statuses}",
    )


run_check(check_promise)
