"""A paused process that holds the lock of a checkout's recorder, as a paused watcher can."""

import signal
import subprocess
from pathlib import Path

from support.case import IS_CONTROL, wait_until


def pause_lock_holder(checkout):
    """With --control, the process holds another lock."""
    path = next(checkout.root.rglob("record.lock"))
    holder = subprocess.Popen(
        ["flock", "--no-fork", "/dev/null" if IS_CONTROL else path, "sleep", "1000"]
    )
    assert wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n")
    holder.send_signal(signal.SIGSTOP)
    return holder
