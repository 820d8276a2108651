"""If an import outlasts the agent's hook timeout, later hooks must not all time out too.

The agent kills a hook after 30 s. To keep the case short, the repository has 20,000 files, and the
timeout is 40% of the time that `cdg init` takes for them. With --control, hooks have no timeout.
"""

# /// cases
# default = { duration_s = 70, failure = 'got [1-9]\d* killed hooks', intermittent = true }
# ///

import os
import shutil
import signal
import subprocess
import time

from support.case import CDG, IS_CONTROL, run_check
from support.conversations import Session
from support.large_checkouts import create_large_checkout

FILE_COUNT, CALL_COUNT = 20_000, 10


class TimeoutSession(Session):
    def __init__(self, checkout, timeout_s):
        super().__init__(checkout)
        self.timeout_s, self.killed_events = timeout_s, []

    def send_hook(self, event, check=True, **fields):
        process = subprocess.Popen(
            [CDG, "hook", "claude", "--if-enabled"],
            cwd=self.checkout.root,
            env=self.checkout.variables,
            stdin=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        try:
            process.communicate(self.format_payload(event, **fields), timeout=self.timeout_s)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            self.killed_events.append(event)


def measure_import(checkout):
    start_time = time.monotonic()
    checkout.run_json("init", "--thread", "shop/probe")
    duration_s = time.monotonic() - start_time
    shutil.rmtree(checkout.root / ".git/cdg")
    return duration_s


def check_behavior():
    checkout = create_large_checkout("shop", FILE_COUNT)
    checkout.run_shell("git repack -adq")
    import_s = min(measure_import(checkout) for _ in range(3))
    checkout.enable_recording()
    session = TimeoutSession(checkout, None if IS_CONTROL else 0.4 * import_s)
    session.submit_prompt("Add the notes")
    for index in range(CALL_COUNT):
        session.run_write(f"note{index}.md", f"Note {index}\n")
    session.end_turn()
    status = checkout.run_cdg("status").stdout.splitlines()[0]
    return (
        len(session.killed_events) <= CALL_COUNT // 2 and status.startswith("On thread"),
        f"a thread, and at most {CALL_COUNT // 2} killed hooks in a turn of {CALL_COUNT} calls",
        f"{len(session.killed_events)} killed hooks, and the status {status!r}",
    )


run_check(check_behavior)
