"""After `cdg redact`, no file of the repository's state holds the text.

The trigger is that an earlier `cdg sync --prune` got Ctrl-C while it collected blobs. With
--control it finishes. The argument is the interrupted step: `copy` of the used blobs, or
`removal` of the old ones. After `removal`, the files are checked only after one more sync.
"""

import os
import signal
import subprocess
import sys
import time

from support.case import CDG, IS_CONTROL, list_files_containing, require_trigger, run_check
from support.local_cluster import Cluster
from support.stores import create_repository, run_cdg

SECRET = "example-credential-7c1f09b2e4d6"


def check_promise():
    os.environ.update(Cluster(node_count=1).variables)
    files = {
        f"asset-{index}.bin": b"\0" + SECRET.encode() + os.urandom(100_000) for index in range(200)
    }
    repository = create_repository("repository", files)
    state_directory = repository / ".git/cdg"
    for thread in ("project/old", "project/new"):
        run_cdg("init", "--thread", thread, cwd=repository, check=True)
        run_cdg("sync", cwd=repository, check=True)

    process = subprocess.Popen(
        [CDG, "sync", "--prune"],
        cwd=repository,
        stdout=subprocess.DEVNULL,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    deadline, was_requested = time.monotonic() + 60, False
    while not IS_CONTROL and process.poll() is None and time.monotonic() < deadline:
        is_requested = (state_directory / "unused-blobs").exists()
        is_due = (
            was_requested and not is_requested
            if "removal" in sys.argv
            else len(list(state_directory.glob("blobs.*/data/*"))) >= 100
        )
        if is_due:
            process.send_signal(signal.SIGINT)
            break
        was_requested = is_requested
    print("status of `cdg sync --prune`:", process.wait(60))

    require_trigger(
        list_files_containing(state_directory, SECRET), "the secret is not stored as plain text"
    )
    result = run_cdg("redact", "--text", SECRET, cwd=repository)
    if "removal" in sys.argv:
        run_cdg("sync", "--prune", cwd=repository)
    paths = [
        os.path.relpath(path, repository) for path in list_files_containing(state_directory, SECRET)
    ]
    return (
        not paths,
        "no file with the secret",
        f"status {result.returncode} from `cdg redact`, and the secret in {len(paths)} files, "
        f"such as {paths[:1]}",
    )


run_check(check_promise)
