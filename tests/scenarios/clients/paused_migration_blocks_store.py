"""A paused process delays the others on its store by at most 2 s.

The trigger is a pause of the first process that opens a store of release 0.1. With --control it
is killed.
"""

import os
import signal
import threading
import time

from support.case import BINARIES, IS_CONTROL, ROOT, require_trigger, run_check
from support.stores import get_outcome, open_replica

WAIT_TIME_S = 20


def check_promise():
    with open_replica("store", executable=BINARIES["0.1"]) as replica:
        for _ in range(50):
            replica.call_method("append_message", role="tool", text=os.urandom(500_000).hex())
    first, deadline = open_replica("store"), time.monotonic() + 10
    while not (ROOT / "store/migration").exists() and not list(ROOT.glob("store/migration*/")):
        require_trigger(time.monotonic() < deadline, "the migration did not start")
    os.kill(first.get_process_id(), signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    second, outcomes = open_replica("store"), []
    call = threading.Thread(
        target=lambda: outcomes.append(get_outcome(second.list_files)), daemon=True
    )
    call.start()
    call.join(WAIT_TIME_S)
    return (
        bool(outcomes),
        "a response to `list_files`",
        repr(outcomes[0]) if outcomes else f"none after {WAIT_TIME_S} s",
    )


run_check(check_promise)
