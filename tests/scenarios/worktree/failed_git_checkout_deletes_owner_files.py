"""A guest's `git switch` or `git merge` that fails midway must not delete the owner's files.

The other git branch removes billing.py and changes an LFS file. By default the LFS server refuses
the connection. With `interrupted`, the download hangs and git gets SIGINT, as from Ctrl-C.
With --control, the download succeeds.
"""

# /// cases
# default = { duration_s = 5, needs = ["git-lfs"] }
# merge = { duration_s = 5, needs = ["git-lfs"] }
# interrupted = { duration_s = 5, needs = ["git-lfs"] }
# ///

import os
import signal
import socket
import subprocess
import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    THREAD,
    clone_repository,
    create_repository,
    start_cluster,
    sync_directories,
)


def compute_results():
    start_cluster()
    upstream = create_repository("upstream", {"billing.py": "total = 1\n"})
    upstream.run_shell(
        "git lfs install; git lfs track '*.bin'; echo first > model.bin; git add -A; "
        "git commit -qm model; git switch -qc other; git rm -q billing.py; "
        "echo second > model.bin; git commit -qam other; git switch -q -"
    )
    owner, guest = clone_repository(upstream, "owner"), clone_repository(upstream, "guest")
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    guest.run_shell(f"cdg clone {THREAD} .")
    command = (
        ["git", "merge", "origin/other"] if "merge" in sys.argv else ["git", "switch", "other"]
    )
    if IS_CONTROL:
        guest.run_process(command)
    else:
        server = socket.create_server(("127.0.0.1", 0))
        guest.run_shell(
            f"git config lfs.url http://127.0.0.1:{server.getsockname()[1]}/lfs; "
            "git config lfs.transfer.maxretries 1"
        )
        if "interrupted" not in sys.argv:
            server.close()
        git = subprocess.Popen(
            command,
            cwd=guest.root,
            start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        if "interrupted" in sys.argv:
            _connection = server.accept()  # Stays open, so that the download waits.
            os.killpg(git.pid, signal.SIGINT)
        assert git.wait(60) != 0, "the checkout has succeeded"
    sync_directories(guest, owner)
    return [], owner.run_shell("git status --short").stdout.splitlines()


run_comparison(compute_results)
