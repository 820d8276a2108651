"""A redaction does not block a thread that has a binary file within the limit of 1 GiB.

The thread has a file of 1,000 MiB, and lacks the secret. Another thread of the project redacts a
password with a non-ASCII letter. A new replica then syncs, with the default limits on the node. The
control redacts an ASCII password.
"""

# /// cases
# default.duration_s = 140
# default.failure = 'got .*is being searched for a redacted text'
# default.large = true
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, start_cluster
from support.replicas import RpcError

PASSWORD = "Passwort-Qm7xT2pL" if IS_CONTROL else "Pässwort-Qm7xT2pL"
FILE_MIB, TIMEOUT_MS = 1000, 120_000


def compute_results():
    cluster = start_cluster()
    owner, other = create_repository("owner"), create_repository("other")
    owner.run_shell(f"cdg init --thread {THREAD}")
    with (owner.root / "disk.img").open("wb") as file:
        for _ in range(FILE_MIB):
            file.write(bytes(range(256)) * 4096)
    owner.run_shell("cdg sync; rm disk.img; cdg sync")
    other.run_shell("cdg init --thread shop/other; cdg sync")
    other.run_cdg("redact", "--text", PASSWORD, "--no-wait")

    result = cluster.open_replica(THREAD).try_method("sync", timeout_ms=TIMEOUT_MS)
    if not isinstance(result, RpcError):
        return "a sync", "a sync"
    failure_count = (cluster.directory / "1.log").read_text().count("the scan process failed")
    return "a sync", f"{result}; the node has logged {failure_count} failed scans"


run_comparison(compute_results)
