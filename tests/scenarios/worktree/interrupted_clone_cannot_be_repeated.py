"""A clone that is interrupted while it writes files must continue when it is repeated."""

# /// cases
# default = { duration_s = 2 }
# ///

import signal
import subprocess
import time

from support.case import IS_CONTROL, ROOT, require_trigger, run_check
from support.cluster_commands import start_process
from support.directories import THREAD, create_repository, start_cluster

FILE_COUNT = 900


def check_repeated_clone():
    start_cluster()
    owner = create_repository(
        "owner", {f"source/module_{index}.py": f"INDEX = {index}\n" for index in range(FILE_COUNT)}
    )
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    root = ROOT / "clone"
    process = start_process(["clone", THREAD, root], stdout=subprocess.DEVNULL)
    # The control interrupts the download.
    awaited_path, deadline = root / (".cdg" if IS_CONTROL else "source"), time.monotonic() + 30
    while not awaited_path.exists() and time.monotonic() < deadline:
        pass
    process.send_signal(signal.SIGTERM)
    require_trigger(process.wait() != 0, "the clone finished before the signal")
    result = owner.run_shell(f"cdg clone {THREAD} ../clone", check=False)
    file_count = len(list(root.glob("source/*.py")))
    actual = (
        f"exit status {result.returncode}, {file_count} files, stderr "
        f"{result.stderr.replace(str(ROOT), '')!r}"
    )
    return (
        result.returncode == 0 and file_count == FILE_COUNT,
        f"exit status 0 and {FILE_COUNT} files",
        actual,
    )


run_check(check_repeated_clone)
